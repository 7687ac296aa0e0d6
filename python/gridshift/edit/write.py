"""The steps of an edit: check the labels, run the job, make a patch, and apply it."""

from __future__ import annotations

import contextlib
import hashlib
import json
import os
import random
import tempfile
import time
import warnings
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from typing import cast

import xarray as xr
from zarr.abc.store import Store

from gridshift import backend, engine
from gridshift.edit.patch import Patch, read_document
from gridshift.edit.placement import Edit, Placement, place
from gridshift.edit.splice import Opened, check_fits, splice
from gridshift.errors import DestinationInUse, GridshiftError, RequestRefused
from gridshift.result.snapshot import pinned
from gridshift.result.store import default_chunks, store_of

_MAX_ATTEMPTS = 32


@dataclass(frozen=True)
class Target:
    """The store that is to be edited, in one of its states."""

    location: str
    version: str | None
    finished: str | None
    """The request of an interrupted edit, which was finished as the store was opened."""
    store: Store | None
    """None if there is no Zarr group."""
    zarr_format: int = 3

    @classmethod
    def open(cls, location: str) -> Target:
        base = engine.call("edit", location)
        if "://" in location or os.path.isdir(location):
            store = store_of(pinned(location, base["version"]))
            for zarr_format, key in ((3, "zarr.json"), (2, ".zgroup")):
                if read_document(store, key):
                    return cls(location, **base, store=store, zarr_format=zarr_format)
        return cls(location, **base, store=None)


@dataclass(frozen=True)
class NewData:
    """The request whose result is to go into a store."""

    request: str
    """The source and the plan of the new data."""
    variables: Collection[str]
    planned: Mapping[str, bytes]
    """The metadata and coordinates of its result."""
    compute: Callable[[], str]
    """Runs the job, and returns the location of its result."""


def write(edit: Edit, data: NewData, target: Target) -> xr.Dataset:
    """Makes the `edit`, and opens the whole store lazily."""
    request = hashlib.sha256(f"{edit} {data.request}".encode()).hexdigest()[:32]
    if target.finished == request:
        return _opened(target, None)
    _place(edit, Opened.result(store_of(data.planned)), data.variables, target)
    result = data.compute()
    new = Opened.result(store_of(result))
    for attempt in range(_MAX_ATTEMPTS):
        with tempfile.TemporaryDirectory(prefix="gridshift-") as folder:
            patch = Patch(folder, _existing(target))
            placement, old = _place(edit, new, data.variables, target, patch)
            splice(patch, placement, new, old)
            description = _history_line(placement, new, request)
            _add_attributes(patch, edit, new, description, target.zarr_format)
            patch.consolidate()
            fields = {"base": target.version, "request": int(request, 16)}
            plan = fields | {"description": description} | patch.fields(result)
            answer = engine.call("edit", target.location, plan=json.dumps(plan))
        if answer["applied"]:
            return _opened(target, answer.get("snapshot"))
        time.sleep(random.uniform(0, 0.2 * attempt))
        was_ours, target = target.version is not None, Target.open(target.location)
        if was_ours and target.version is None and target.store is not None:
            warnings.warn(
                f"another program has changed {target.location}, so it is an ordinary Zarr store "
                "from now on: open it with xarray. Gridshift can still append to it.",
                stacklevel=4,
            )
        # Another caller may have finished this edit, and have removed the record of that.
        history = Opened.any_store(_existing(target)).stored.attrs.get("history", "")
        if edit.append_dim and description in history.splitlines():
            return _opened(target, None)
    raise DestinationInUse(f"{target.location} keeps being changed by others\n  Try again later.")


def _existing(target: Target) -> Store:
    if target.store is None:
        raise RequestRefused(
            f"{target.location} holds no Zarr group\n  Write a whole result there first."
        )
    return target.store


def _place(
    edit: Edit,
    new: Opened,
    variables: Collection[str],
    target: Target,
    through: Patch | None = None,
) -> tuple[Placement, Opened]:
    old = Opened.any_store(_existing(target) if through is None else through)
    placement = place(edit, new.decoded, variables, old.decoded)
    check_fits(placement, new, old)
    return placement, old


def _history_line(placement: Placement, new: Opened, request: str) -> str:
    command = (new.stored.attrs.get("history") or "gridshift").splitlines()[-1]
    spans = (f"{dim}={span.start}:{span.stop}" for dim, span in placement.region.items())
    return f"{command} (edit {request[:16]} of {', '.join(spans)})"


def _add_attributes(patch: Patch, edit: Edit, new: Opened, line: str, zarr_format: int) -> None:
    """Adds `line` to the store's history. As in xarray, a region sets no other attributes."""
    attrs = {name: value for name, value in new.stored.attrs.items() if name != "history"}
    with patch.document("zarr.json" if zarr_format == 3 else ".zattrs") as document:
        stored = document.setdefault("attributes", {}) if zarr_format == 3 else document
        stored |= attrs if edit.mode != "r+" else {}
        stored["history"] = f"{stored.get('history', '')}\n{line}".lstrip()


def _opened(target: Target, snapshot: str | None) -> xr.Dataset:
    stored = pinned(target.location, snapshot)
    # The next edit may have begun, which must not fail this one.
    with contextlib.suppress(GridshiftError):
        if target.version is not None:
            return cast(xr.Dataset, backend.open_stored(stored))
    return cast(
        xr.Dataset, xr.open_zarr(store_of(stored), chunks=default_chunks(), consolidated=False)
    )
