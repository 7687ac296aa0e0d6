"""Refuses an xarray object that shows a result of a release with known wrong answers.

The engine checks the sources that it reads itself, but sees only a copy of the values of such an
object (journal 1190).
"""

from __future__ import annotations

import contextlib
import json
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

import xarray as xr
from zarr.storage import LocalStore, StorePath

from gridshift.api.lazy_files import LazyFile, files_behind
from gridshift.errors import RequestRefused
from gridshift.netcdf import trailer
from gridshift.result.store import claim_of
from gridshift.wording import OPTION_WORDS

ADVICE = OPTION_WORDS["old_result_checked"]
_MIN_TRUSTED_FORMAT = 7
"""As in the engine's `commit/claim.rs`."""
_MAX_NODE_DEPTH = 2
"""How far below its root a result has nodes: an array in a group."""


def check_is_not_old(data: xr.Dataset | xr.DataArray) -> None:
    """Goes by the files that `data` reads lazily, and by those that its encodings name."""
    arrays = data.data_vars.values() if isinstance(data, xr.Dataset) else [data]
    lazy = [file for array in arrays for file in files_behind(array.variable._data)]
    named = [str(path) for part in (data, *arrays) if (path := part.encoding.get("source"))]
    places = {str(place): place for file in lazy + named for place in _possible_results(file)}
    for name, place in places.items():
        if _is_old(place):
            raise RequestRefused(
                f"{name} is a result of Gridshift 0.6.0 or older, which gave wrong answers to some "
                "requests\n  Compute it again. If nothing in docs/wrong-answers.md applies to it, "
                f"pass {ADVICE}."
            )


def _possible_results(file: LazyFile) -> Iterator[Path | StorePath]:
    """`file`, and the folders above it that may be the root of its result."""
    if isinstance(file, StorePath) and not isinstance(file.store, LocalStore):
        node = PurePosixPath("/", file.path)
        for root in (node, *node.parents[:_MAX_NODE_DEPTH]):
            yield StorePath(file.store, str(root).strip("/"))
    elif "://" not in (name := str(file).removeprefix("file://")):
        path = Path(name).resolve()
        yield from (path, *path.parents[: _MAX_NODE_DEPTH * path.is_dir()])


def _is_old(place: Path | StorePath) -> bool:
    if isinstance(place, Path) and not place.is_dir():
        return trailer.is_old(place)
    with contextlib.suppress(Exception):  # Each library has its own errors for a hidden file.
        root = StorePath(LocalStore(place, read_only=True)) if isinstance(place, Path) else place
        if claim := claim_of(root):
            return bool(json.loads(claim)["record"].get("result_format", 1) < _MIN_TRUSTED_FORMAT)
    return False
