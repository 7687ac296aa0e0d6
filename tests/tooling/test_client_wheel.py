"""The wheel of pure Python, which `make wheel` derives from the one for Linux."""

import runpy
import subprocess
import sys
from zipfile import ZipFile

import pytest

from support import ROOT

script = runpy.run_path(ROOT / ".ci/client_wheel.py")
LINUX = "py3-none-manylinux_2_17_x86_64"
FILES = {
    "gridshift/__init__.py": b"",
    "gridshift-1.0.data/scripts/gridshift": b"\x7fELF",
    "gridshift-1.0.dist-info/METADATA": b"Metadata-Version: 2.4\nName: gridshift\nVersion: 1.0\n",
    "gridshift-1.0.dist-info/WHEEL": b"Wheel-Version: 1.0\nRoot-Is-Purelib: false\n",
}


@pytest.mark.parametrize(
    ("platform", "has_binary"),
    [("x86_64-manylinux2014", True), ("aarch64-apple-darwin", False), ("windows", False)],
)
def test_an_installer_takes_the_binary_only_where_it_runs(tmp_path, platform, has_binary):
    record = "".join(script["line_of"](*file) for file in FILES.items())
    with ZipFile(linux := tmp_path / f"gridshift-1.0-{LINUX}.whl", "w") as wheel:
        for name, data in (FILES | {"gridshift-1.0.dist-info/RECORD": record}).items():
            wheel.writestr(name, data)
    script["make"](linux)

    target = tmp_path / "installed"
    install = [ROOT / ".tools/uv/bin/uv", "pip", "install", "--no-index", "--no-cache", "gridshift"]
    where = [f"--find-links={tmp_path}", f"--target={target}", f"--python-platform={platform}"]
    subprocess.run([*install, *where, f"--python={sys.executable}"], check=True)

    assert (target / "bin/gridshift").exists() == has_binary
    for name in ("gridshift/__init__.py", "gridshift-1.0.dist-info/METADATA"):
        assert (target / name).read_bytes() == FILES[name]
