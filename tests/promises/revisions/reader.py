"""What stock xarray and Icechunk find in a DEST, in a form that is small enough to record."""

import contextlib
import os
from pathlib import Path

import icechunk
import numpy as np
import xarray as xr

from promises.observers.reader import digest

CORNERS = {"lat": [0, -1], "lon": [0, -1]}


def summary(dataset: xr.Dataset) -> dict:
    """A digest of each variable with its labels, and the values at the corners of each map."""
    digests, corners = {}, {}
    for name, array in dataset.data_vars.items():
        if "lat" not in array.dims or name.endswith("_count"):
            continue
        array = array.load().transpose(..., *CORNERS).astype("f8")
        labels = [[str(label) for label in array.indexes[dim]] for dim in array.dims]
        digests[name] = digest(repr(labels).encode() + array.fillna(np.inf).values.tobytes())
        maps = array.isel(CORNERS).values.reshape(-1, 4)
        for label, values in zip(labels[0] if array.ndim == 3 else [""], maps, strict=True):
            corners |= {f"{name} {label} {n}": str(value) for n, value in enumerate(values)}
    return {"digests": digests, "corners": corners}


def versions(folder: Path) -> dict:
    """The version of each file that decides what a reader finds."""
    found = {}
    for parent, folders, names in os.walk(folder):
        is_repository = folder.suffix == ".icechunk"
        folders[:] = [] if is_repository else [name for name in folders if name != "__gridshift"]
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                status = os.stat(f"{parent}/{name}")
                found[parent, name] = status.st_ino, status.st_mtime_ns
    return found


def open_stock(folder: Path) -> xr.Dataset:
    if folder.suffix != ".icechunk":
        return xr.open_zarr(folder, chunks=None)
    repository = icechunk.Repository.open(icechunk.local_filesystem_storage(str(folder)))
    return xr.open_zarr(repository.readonly_session("main").store, chunks=None, consolidated=False)


def has_marker(folder: Path) -> bool:
    """Whether a chunk has been replaced by the text that says that it is being changed."""
    for parent, name in versions(folder):
        with contextlib.suppress(FileNotFoundError), open(f"{parent}/{name}", "rb") as file:
            if file.read(9) == b"Gridshift":
                return True
    return False


def look(folder: Path) -> dict:
    """Reads all of DEST. The look is `steady` if no file changed meanwhile."""
    before = versions(folder)
    seen = {"digests": {}, "corners": {}, "opened": False, "error": None, "has_marker": False}
    try:
        dataset = open_stock(folder)
        seen["opened"] = True
        seen |= summary(dataset)
    except Exception as error:  # Record any error that a user's read would raise.
        seen |= {"error": repr(error), "has_marker": has_marker(folder)}
    return seen | {"steady": versions(folder) == before}
