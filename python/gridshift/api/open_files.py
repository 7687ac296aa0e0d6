"""Whether the path from which xarray opened a file still names that file (journal 309).

The NetCDF libraries do not say which descriptor they read, so this looks at all that are open.
"""

from __future__ import annotations

import contextlib
import gc
import io
import os
import stat
import sys
from collections import Counter
from typing import Any

from xarray.backends.file_manager import FILE_CACHE

_SIGNATURES = (b"CDF", b"\x89HD")


def is_still_at(store: Any, path: str) -> bool:
    """Whether xarray's NetCDF `store` is shown to read the file that now has its `path`."""
    _ = store.ds  # If xarray had closed the file, it opens the path again.
    descriptors, present = _open_files(), _identity(os.stat(path))
    if present not in descriptors:
        return False

    def has_unnamed(named: Counter[tuple[int, int]]) -> bool:
        return any(_is_netcdf(it) for file, it in descriptors.items() if file not in named)

    # Another handle may be what holds the present file open. Then no NetCDF file may have lost its
    # name, since that could be this store's. Searching for handles is slow, so it comes last.
    if not has_unnamed(_named_by(list(FILE_CACHE._cache.values()))):
        return True
    named = _named_by(_all_handles())
    return named[present] <= 1 or not has_unnamed(named)


def _named_by(handles: list[Any]) -> Counter[tuple[int, int]]:
    """How many of `handles` have a path that now names each file."""
    named = Counter[tuple[int, int]]()
    for handle in handles:
        with contextlib.suppress(AttributeError, OSError, RuntimeError, TypeError, ValueError):
            if not isinstance(handle, io.FileIO):
                name = handle.filepath() if hasattr(handle, "filepath") else handle.filename
                named[_identity(os.stat(name))] += 1
            elif not handle.closed:
                named[_identity(os.stat(handle.name))] += 1
    return named


def _all_handles() -> list[Any]:
    """The files that Python, netCDF4 and h5py have opened, for xarray or for anyone else."""
    modules = {"io": "FileIO", "netCDF4": "Dataset", "h5py": "File"}
    kinds = {getattr(sys.modules[it], kind) for it, kind in modules.items() if it in sys.modules}
    found = [handle for handle in gc.get_objects() if type(handle) in kinds]
    # A closed Dataset has the path of whichever file got its number.
    return [handle for handle in found if not hasattr(handle, "isopen") or handle.isopen()]


def _identity(status: os.stat_result) -> tuple[int, int]:
    return status.st_dev, status.st_ino


def _open_files() -> dict[tuple[int, int], int]:
    """A descriptor of each file that this process has open."""
    found = {}
    for descriptor in map(int, os.listdir("/dev/fd")):
        with contextlib.suppress(OSError):
            if stat.S_ISREG((status := os.fstat(descriptor)).st_mode):
                found[_identity(status)] = descriptor
    return found


def _is_netcdf(descriptor: int) -> bool:
    try:
        return os.pread(descriptor, 3, 0) in _SIGNATURES
    except OSError:
        return False
