"""The data files that a function names, such as a mask that it reads by itself (journal 790)."""

from __future__ import annotations

import contextlib
import hashlib
import itertools
import os
from collections.abc import Collection

_SUFFIXES = (
    *(".nc", ".nc4", ".h5", ".hdf5", ".grib", ".grib2", ".grb", ".grb2", ".tif", ".tiff"),
    *(".npy", ".npz", ".mat", ".pkl", ".pickle", ".joblib", ".parquet", ".xlsx"),
    *(".csv", ".tsv", ".txt", ".dat", ".json", ".yaml", ".yml", ".toml"),
    *(".shp", ".geojson", ".gpkg", ".zip", ".zarr", ".zarr/"),
)
_MAX_HASHED_BYTES = 256 << 20
"""Once so much has been read, further files count by their size and time."""
_MAX_STORE_FILES = 1000
"""A Zarr store with more is an archive that may grow, and no mask. It is not looked at."""


def hashes(texts: Collection[str]) -> list[str]:
    """A hash of each data file that one of `texts` names, alone or in the folder of another."""
    names = [text for text in texts if text.lower().endswith(_SUFFIXES)]
    # A shapefile has its table beside it.
    names += [f"{name[:-4]}.dbf" for name in names if name.endswith(".shp")]
    folders = [text for text in texts if names and os.path.isdir(os.path.expanduser(text))]
    paths = {*names, *(f"{folder}/{name}" for folder in folders for name in names)}
    found, room_bytes = [], _MAX_HASHED_BYTES
    for path in sorted(file for own in paths for file in _files_at(os.path.expanduser(own))):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            status = os.fstat(file.fileno())
            if status.st_size > room_bytes:
                found.append(f"{status.st_size} {status.st_mtime_ns}")
                continue
            room_bytes -= status.st_size
            found.append(hashlib.file_digest(file, "sha256").hexdigest())
    return found


def _files_at(path: str) -> list[str]:
    """The file `path`, or those of the small store that lies there."""
    if not os.path.isdir(path):
        return [path] if os.path.isfile(path) else []
    if os.path.isdir(f"{path}/__gridshift"):  # A function's settings may name its own DEST.
        return []
    walked = (f"{folder}/{name}" for folder, _, names in os.walk(path) for name in names)
    files = list(itertools.islice(walked, _MAX_STORE_FILES + 1))
    return list(filter(os.path.isfile, files)) if len(files) <= _MAX_STORE_FILES else []
