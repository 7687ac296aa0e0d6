"""What stands for the packages that nodes import by name: their files, and their versions.

It is pickled by value, so that a node's child can check its own copies. So it must import nothing
of Gridshift.
"""

from __future__ import annotations

import base64
import contextlib
import csv
import hashlib
import importlib.metadata
import os
import re
import sys
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path

_CODE_SUFFIXES = (".py", ".so", ".dylib")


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


def code_files(place: Path) -> Iterator[Path]:
    """The files of code at one of a package's `places`."""
    if place.is_file():
        yield place
    for folder, inner, names in os.walk(place):
        inner[:] = sorted(name for name in inner if name.isidentifier() and name != "__pycache__")
        yield from (Path(folder, name) for name in sorted(names) if name.endswith(_CODE_SUFFIXES))


def hash_of(path: Path) -> str:
    """The hash of a file, as a wheel's RECORD spells it."""
    digest = base64.urlsafe_b64encode(hashlib.sha256(path.read_bytes()).digest())
    return f"sha256={digest.decode().rstrip('=')}"


def records(place: Path) -> dict[Path, dict[str, str]]:
    """Each RECORD that lists files at `place`, with their hashes by their relative paths."""
    found, starts = {}, (f"{place.name}/", f"{place.name},")
    for record in sorted(place.parent.glob("*.dist-info/RECORD")):
        with contextlib.suppress(OSError, ValueError, IndexError, csv.Error):
            text = record.read_text("utf-8")
            lines = text.splitlines() if place.name in text else []
            if rows := [*csv.reader(line for line in lines if line.startswith(starts))]:
                found[record] = {row[0]: row[1] for row in rows}
    return found


def contents(name: str) -> list[tuple[str, str]]:
    """Each file of the package's code, with its hash. Only those newer than a RECORD are read."""
    hashes = []
    for place in places(name):
        recorded: dict[str, tuple[str, float]] = {}
        for record, rows in records(place).items():
            installed = record.stat().st_mtime
            recorded |= {key: (digest, installed) for key, digest in rows.items() if digest}
        for file in filter(Path.exists, code_files(place)):
            key = str(file)[len(str(place)) - len(place.name) :]
            digest, installed = recorded.get(key, ("", -1))
            hashes.append((key, digest if file.stat().st_mtime <= installed else hash_of(file)))
    return hashes


def version(name: str) -> str:
    """What is equal for two copies of a package, on any platform. Empty if it is not there."""
    found = places(name)
    releases = [record.parent.stem for place in found for record in records(place)]
    if releases or not found:
        return " ".join(release.rpartition("-")[2] for release in releases)
    sources = [hash_of(file) for at in found for file in code_files(at) if file.suffix == ".py"]
    return f"the files {hashlib.sha256(' '.join(sources).encode()).hexdigest()[:16]}"


def requirements(name: str) -> dict[str, str]:
    """The version of each installed distribution that the package needs, directly or not."""
    own = [record.parent for place in places(name) for record in records(place)]
    waiting: list[importlib.metadata.Distribution]
    waiting, versions = [importlib.metadata.Distribution.at(folder) for folder in own], {}
    while waiting:
        for requirement in waiting.pop().requires or ():
            needed = re.split(r"[^\w.-]", requirement)[0]
            if needed and needed not in versions and "extra" not in requirement.partition(";")[2]:
                with contextlib.suppress(importlib.metadata.PackageNotFoundError):
                    waiting.append(importlib.metadata.distribution(needed))
                    versions[needed] = waiting[-1].version
    return versions


def with_required(names: Collection[str]) -> set[str]:
    """These packages, and those that they need, as far as a distribution's name tells."""
    needed = {own.lower().replace("-", "_") for name in names for own in requirements(name)}
    return {*names, *needed, *(["sklearn"] if "scikit_learn" in needed else [])}


def check(versions: Mapping[str, str]) -> None:
    """Raises unless this Python's packages have these `versions`, as far as it has them."""
    for name, wanted in versions.items():
        if (found := version(name)) and found != wanted:
            raise ImportError(
                f"this node has another {name} than the Python that sent the function: {found} in "
                f"{places(name)[0]}, and not {wanted}. Install the same version in both."
            )
