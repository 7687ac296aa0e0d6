"""The same function resumes from another Python process, and any other is another request."""

import os
import subprocess
import sys
import textwrap

import pytest

HELPERS = """
SCALE = 2
def scaled(values):
    return values * SCALE
"""
SCRIPT = """
import dataclasses, enum, functools, re, sys
import numpy as np
import gridshift, helpers

NAMES = {"north", "south", "east", "west"}
WEIGHTS = np.arange(5.0)

class Mode(enum.Enum):
    LOW = 1

@dataclasses.dataclass
class Shift:
    by: float
    def __call__(self, values):
        return values + self.by * Mode.LOW.value

def depth(n, step=1):
    return 0 if n == 0 else step + depth(n - 1)

def make(offset):
    shift, pattern = Shift(0.5), re.compile("a+")
    def peak(values, axis, extra):
        assert "north" in {"north", "south", "up"} and pattern
        total = WEIGHTS.sum() + len(NAMES) + depth(3) + offset + extra
        return shift(helpers.scaled(values.max(axis))) + total
    return peak

t2m = gridshift.source("synth://?years=2019..2020&grid=2x3")["t2m"]
request = t2m.resample(time="YS").reduce(functools.partial(make(1), extra=7))
try:
    job = request.submit(sys.argv[1], cluster=sys.argv[2])
    job.result()
    print("reused", job.status().sub_shuffles_reused)
except gridshift.DestinationInUse:
    print("another request")
"""
CHANGES = {
    "code": ("values.max", "values.min"),
    "constant": ("depth(3)", "depth(4)"),
    "global array": ("arange(5.0)", "arange(1.0, 6.0)"),
    "global set": ('"east", "west"', '"east"'),
    "closure": ("make(1)", "make(2)"),
    "keyword": ("extra=7", "extra=8"),
    "default": ("step=1", "step=2"),
    "instance": ("Shift(0.5)", "Shift(1.5)"),
    "method": ("values + self.by", "values - self.by"),
    "enum": ("LOW = 1", "LOW = 2"),
    "own module": ("SCALE = 2", "SCALE = 3"),
}


def run(folder, dest, cluster, edit=lambda text: text, seed="1") -> str:
    for name, text in {"script.py": SCRIPT, "helpers.py": HELPERS}.items():
        (folder / name).write_text(edit(text))
    command = [sys.executable, folder / "script.py", dest, cluster.location]
    env = os.environ | {"PYTHONHASHSEED": seed}
    return subprocess.check_output(command, env=env, text=True).strip()


@pytest.fixture(scope="module")
def done(tmp_path_factory, cluster):
    folder = tmp_path_factory.mktemp("identity")
    assert run(folder, folder / "out.zarr", cluster) == "reused 0"
    return folder / "out.zarr"


def test_the_same_function_resumes_from_other_files_and_lines(done, cluster, tmp_path):
    def moved(text: str) -> str:
        return "# A new comment.\n\nif True:" + textwrap.indent(text, "  ")

    assert run(tmp_path, done, cluster, moved, seed="2") == "reused 2"


@pytest.mark.parametrize("change", CHANGES)
def test_a_changed_function_is_another_request(change, done, cluster, tmp_path):
    old, new = CHANGES[change]
    assert old in SCRIPT + HELPERS

    assert run(tmp_path, done, cluster, lambda text: text.replace(old, new)) == "another request"


def test_a_package_that_is_installed_in_a_folder_of_its_own_is_not_sent(new_cluster, tmp_path):
    """As after `pip install --target`. This one has a lock, and so could not be pickled."""
    (record := tmp_path / "packages/helpers-1.0.dist-info/RECORD").parent.mkdir(parents=True)
    record.write_text("helpers.py,,\n")
    locked = f"import threading\nLOCK = threading.Lock()\n{HELPERS}"
    (tmp_path / "packages/helpers.py").write_text(locked)
    (tmp_path / "script.py").write_text(SCRIPT)
    env = {"PYTHONPATH": str(tmp_path / "packages")}
    command = [tmp_path / "script.py", tmp_path / "out", new_cluster(1, env=env).location]

    printed = subprocess.check_output([sys.executable, *command], env=os.environ | env, text=True)
    assert printed.strip() == "reused 0"
