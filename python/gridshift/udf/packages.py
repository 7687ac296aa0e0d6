"""Tells the user's own modules from installed packages, and finds the versions of those.

It is pickled by value, so that a node's child can check its own copies. So it must import nothing
of Gridshift.
"""

from __future__ import annotations

import base64
import contextlib
import csv
import functools
import hashlib
import importlib.metadata
import os
import re
import sys
import sysconfig
from collections.abc import Collection, Mapping
from pathlib import Path

_COMMON_PACKAGES = (
    "IPython _pytest bottleneck cf_xarray cftime dask dateutil distributed flox fsspec h5netcdf "
    "h5py llvmlite matplotlib netCDF4 numba numcodecs numpy pandas pyarrow pytest pytz scipy "
    "sklearn xarray xclim xsdba zarr"
)
"""Packages whose options `preparation` sends, or say only where and how this process runs."""
WITH_CONSTANTS = ("scipy.constants", "xclim", "xsdba")
"""The parts of common packages in whose globals users also edit constants and tables."""


def places(name: str) -> list[Path]:
    """The file or the folders that `import name` reads. `name` has no dot. Imports nothing."""
    spec = getattr(sys.modules.get(name), "__spec__", None)
    for finder in sys.meta_path:
        spec = spec or finder.find_spec(name, None)
    if spec is None:
        return []
    found = spec.submodule_search_locations or [spec.origin] * spec.has_location
    # A folder without __init__.py is listed once for each entry of sys.path that leads to it.
    paths = [Path(os.path.abspath(str(path))) for path in found]
    return list({os.path.realpath(path): path for path in paths}.values())


def hash_of(path: Path) -> str:
    """The hash of a file, as a wheel's RECORD spells it."""
    digest = base64.urlsafe_b64encode(hashlib.sha256(path.read_bytes()).digest())
    return f"sha256={digest.decode().rstrip('=')}"


def records(place: Path) -> dict[Path, dict[str, str]]:
    """Each RECORD that lists files at `place`, with their hashes by their relative paths."""
    found = {}
    for folder in _distributions_in(place.parent):
        with contextlib.suppress(OSError, ValueError, IndexError, csv.Error):
            record = os.path.join(folder, "RECORD")
            if hashes := _hashes_in(record, os.stat(record).st_ctime_ns, place.name):
                found[Path(record)] = hashes
    return found


def _distributions_in(folder: Path) -> list[str]:
    """`glob` takes five times as long, and this is asked eight times for each function."""
    with contextlib.suppress(OSError), os.scandir(folder) as entries:
        return sorted(entry.path for entry in entries if entry.name.endswith(".dist-info"))
    return []


@functools.cache
def _hashes_in(record: str, _changed_at: int, name: str) -> dict[str, str]:
    text = Path(record).read_text("utf-8")
    lines = text.splitlines() if name in text else []
    rows = csv.reader(line for line in lines if line.startswith((f"{name}/", f"{name},")))
    return {row[0]: row[1] for row in rows}


def version(name: str) -> str:
    """What is equal for two copies of a package, on any platform. Empty if it is not there."""
    found = places(name)
    releases = [record.parent.stem for place in found for record in records(place)]
    if releases or not found:
        return " ".join(release.rpartition("-")[2] for release in releases)
    files = (file for at in found for file in ([at] if at.is_file() else sorted(at.rglob("*.py"))))
    sources = [hash_of(file) for file in files if file.suffix == ".py" and file.exists()]
    return f"the files {hashlib.sha256(' '.join(sources).encode()).hexdigest()[:16]}"


def with_required(names: Collection[str]) -> set[str]:
    """These packages, and all that they need, as far as a distribution's name tells."""
    folders = [record.parent for name in names for at in places(name) for record in records(at)]
    waiting: list[importlib.metadata.Distribution]
    waiting, found = [*map(importlib.metadata.Distribution.at, folders)], set(names)
    while waiting:
        for requirement in _requirements_of(waiting.pop()):
            needed = re.split(r"[^\w.-]", requirement)[0]
            name = needed.lower().replace("-", "_").replace("scikit_learn", "sklearn")
            if name and name not in found and "extra" not in requirement.partition(";")[2]:
                with contextlib.suppress(importlib.metadata.PackageNotFoundError):
                    waiting.append(importlib.metadata.distribution(needed))
                    found.add(name)
    return found


def _requirements_of(distribution: importlib.metadata.Distribution) -> list[str]:
    """Its `requires`, without the time that parsing all its metadata as an email takes."""
    if (text := distribution.read_text("METADATA")) is None:
        return distribution.requires or []
    return re.findall(r"(?im)^Requires-Dist:\s*(.*)$", text.partition("\n\n")[0])


def unfamiliar(names: Collection[str]) -> list[str]:
    """Those of these packages whose settings Gridshift does not know, and what only they need."""
    others = [name for name in names if name not in _COMMON_PACKAGES.split()]
    return sorted({*others, *with_required(others) - _needed_by_common()}) if others else []


@functools.cache
def _needed_by_common() -> set[str]:
    return with_required(_COMMON_PACKAGES.split())


def is_in_installation(path: Path) -> bool:
    is_in_site = not {"site-packages", "dist-packages"}.isdisjoint(path.parts)
    return is_in_site or path.is_relative_to(_standard_library())


@functools.cache
def _standard_library() -> str:
    return sysconfig.get_path("stdlib")


def is_installed_at(path: Path) -> bool:
    """Whether `path` is installed. Pip's unedited files in a folder of PYTHONPATH count too."""
    if is_in_installation(path):
        return True
    for entry in filter(None, os.environ.get("PYTHONPATH", "").split(os.pathsep)):
        if (folder := Path(os.path.abspath(entry))) in path.parents:
            relative = path.relative_to(folder)
            for hashes in records(folder / relative.parts[0]).values():
                if path.is_dir() or hashes.get(str(relative)) == hash_of(path):
                    return True
    return False


def check(versions: Mapping[str, str]) -> None:
    """Raises unless this Python's packages have these `versions`, as far as it has them."""
    for name, wanted in versions.items():
        if (found := version(name)) and found != wanted:
            raise ImportError(
                f"this node has another {name} than the Python that sent the function: {found} in "
                f"{places(name)[0]}, and not {wanted}. Install the same version in both."
            )
