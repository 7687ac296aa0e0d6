"""The data files that a function names, such as a mask that it reads by itself (journal 790)."""

from __future__ import annotations

import contextlib
import dis
import hashlib
import itertools
import os
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import PurePath
from types import CodeType
from typing import Any

_TEXT_SUFFIXES = (".csv", ".tsv", ".txt", ".dat", ".json", ".yaml", ".yml", ".toml")
_SUFFIXES = (
    *(".nc", ".nc4", ".h5", ".hdf5", ".grib", ".grib2", ".grb", ".grb2", ".tif", ".tiff"),
    *(".npy", ".npz", ".mat", ".pkl", ".pickle", ".joblib", ".parquet", ".xlsx"),
    *(".shp", ".geojson", ".gpkg", ".zip", ".zarr", ".zarr/"),
    *_TEXT_SUFFIXES,
)
_LOGS = ("log.txt", "logfile.txt")
_LOADS_OF_KNOWN = ("LOAD_GLOBAL", "LOAD_DEREF")
_STORE_OPENERS = frozenset(
    {"zarr", "open_zarr", "from_zarr", "open_array", "open_group", "open_mfdataset"}
    | {f"{verb}_{it}" for verb in ("open", "load") for it in ("dataset", "dataarray", "datatree")}
)
_BOOKKEEPING = "__gridshift"
_MAX_HASHED_BYTES = 256 << 20
"""Once so much has been read, further files count by their size and time."""
_MAX_HASHED_STORE_FILES = 1000
"""Those of a larger Zarr store count by their size and time."""
_MAX_STORE_FILES = 100_000
"""Further ones are not looked at."""


def appended_to(code: CodeType, known: Mapping[str, Any]) -> Iterator[str]:
    """The text files that `code` opens as in `open(LOG, "a")`. `known` has its variables."""
    loads = [step for step in dis.get_instructions(code) if step.opname.startswith("LOAD_")]
    for at, step in enumerate(loads):
        if step.opname == "LOAD_CONST" and step.argval in ("a", "at", "ab"):
            line = [it for it in loads[:at] if _on_one_line(it, step)]
            others = [it for it in line if it.argval != "open"]
            if others and others != line:
                last = others[-1]
                name = known.get(last.argval) if last.opname in _LOADS_OF_KNOWN else last.argval
                if isinstance(name, str | PurePath) and str(name).endswith(_TEXT_SUFFIXES):
                    yield str(name)
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from appended_to(inner, known)


def _on_one_line(first: dis.Instruction, second: dis.Instruction) -> bool:
    return getattr(first.positions, "lineno", 0) == getattr(second.positions, "lineno", 1)


def digest(texts: Collection[str], written: Iterable[str]) -> str:
    """A hash of the data files that `texts` name, but for those that the job has `written`.

    It is empty if there are none.
    """
    left_out = tuple(f"{os.path.realpath(place)}/" for place in written)
    # Settings may name an archive or other jobs' results, which only the job's caller opens.
    opens_stores = not _STORE_OPENERS.isdisjoint(texts) or {"gridshift", "open"} <= {*texts}
    found, room_bytes = [], _MAX_HASHED_BYTES
    for path in _paths(texts):
        real = os.path.realpath(path)
        walked = (own for own in _files_at(real) if not f"{own}/".startswith(left_out))
        files = list(itertools.islice(walked, _MAX_HASHED_STORE_FILES + 1))
        is_large = len(files) > _MAX_HASHED_STORE_FILES
        if (is_large or os.path.isdir(f"{real}/{_BOOKKEEPING}")) and not opens_stores:
            continue
        files += itertools.islice(walked, _MAX_STORE_FILES - len(files))
        for file in files:
            with contextlib.suppress(OSError):
                status = os.stat(file)
                if not status.st_size:  # It may be a lock or a flag.
                    continue
                is_hashed = not is_large and status.st_size <= room_bytes
                room_bytes -= status.st_size * is_hashed
                state = (is_hashed and _contents(file)) or (status.st_size, status.st_mtime_ns)
                found.append((os.path.basename(path), file.removeprefix(real), state))
    return hashlib.sha256(ascii(found).encode()).hexdigest() if found else ""


def _paths(texts: Collection[str]) -> list[str]:
    """Where the data files may be that `texts` name, alone or in the folder of another."""
    texts = [text for text in texts if text.isprintable()]
    names = [text for text in texts if text.lower().endswith(_SUFFIXES)]
    names = [name for name in names if os.path.basename(name).lower() not in _LOGS]
    # A shapefile has its table beside it.
    names += [f"{name[:-4]}.dbf" for name in names if name.endswith(".shp")]
    folders = [text for text in texts if names and os.path.isdir(os.path.expanduser(text))]
    paths = {*names, *(f"{folder}/{name}" for folder in folders for name in names)}
    there = filter(os.path.exists, (os.path.expanduser(path).rstrip("/") for path in paths))
    # A file counts once, also if it lies in the current folder.
    split = map(os.path.split, there)
    return sorted({os.path.join(os.path.realpath(folder), name) for folder, name in split})


def _files_at(path: str) -> Iterator[str]:
    """The file `path`, or those of the store that lies there."""
    if os.path.isfile(path):
        yield path
    for folder, inner, names in os.walk(path):
        inner[:] = sorted(set(inner) - {_BOOKKEEPING})
        yield from filter(os.path.isfile, (f"{folder}/{name}" for name in sorted(names)))


def _contents(path: str) -> str | None:
    """None if only the nodes may read it."""
    with contextlib.suppress(OSError), open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
    return None
