"""The store that an edit changes, which other calls may be changing too."""

from __future__ import annotations

import contextlib
import hashlib
import json
import os
import re
import tempfile
import warnings
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, cast

import xarray as xr
from zarr.abc.store import Store

from gridshift import backend, engine
from gridshift.boundary import warn
from gridshift.edit.groups import consolidate_above
from gridshift.edit.history import mark_for_unmarked
from gridshift.edit.patch import Patch, read_document
from gridshift.edit.recovery import Unfinished, complete_documents, consolidate_format_2
from gridshift.errors import GridshiftError, RequestRefused
from gridshift.result.snapshot import pinned
from gridshift.result.store import default_chunks, store_of

MAX_ATTEMPTS = 1000
"""How often a change may lose to others."""
_ROOT_KEYS = {3: ("zarr.json",), 2: (".zgroup", ".zattrs", ".zmetadata")}
"""By Zarr format, the documents of the root. The first makes it a group."""


@dataclass(frozen=True)
class Target:
    """The store that is to be edited, in one of its states."""

    location: str
    version: str | None
    finished: str | None
    """The identity of an interrupted edit, which was finished as the store was opened."""
    given_up: Mapping[str, str] | None
    """If such an edit was given up, its `description`, and which `values` its chunks have."""
    store: Store | None = None
    """None if there is no Zarr group."""
    zarr_format: int = 3
    root: str = ""
    """The root's documents as text. Every edit changes them, after all of its chunks."""

    @classmethod
    def open(cls, location: str) -> Target:
        """Waits for an edit that is being applied, and ends one that was interrupted."""
        exists = "://" in location or os.path.isdir(location)
        unfinished, options = None, list[str]()
        with contextlib.suppress(Exception):  # The engine says better why a store cannot be read.
            unfinished = Unfinished.find(store_of(location)) if exists else None
            if unfinished and unfinished.leaves_an_array_short(store_of(location)):
                options = ["--give-up", unfinished.version]
        target = cls._open(location, *options)
        is_v3 = target.store is not None and target.zarr_format == 3
        if is_v3 and read_document(target.group(), ".zgroup"):
            raise RequestRefused(
                f"{location} has metadata of Zarr formats 2 and 3, and an edit would outdate one\n"
                "  Copy it to a new store with to_zarr, and edit that."
            )
        if target.given_up:
            unfinished = Unfinished(target.given_up["description"], "", ())
        if unfinished is None or target.store is None:
            return target
        if target.finished:
            if target.zarr_format == 2:
                target = target.changed(consolidate_format_2, "gridshift: recover an edit")
            return target.changed(partial(target._doubt, unfinished), "gridshift: recover an edit")
        if target.version:
            return target
        values = target.given_up["values"] if target.given_up else None
        give_up = partial(target._give_up, unfinished, values)
        target = target.changed(give_up, "gridshift: recover an edit")
        where = re.search(r"\(edit \w+ of (.*)\) in (\[.*?\])", unfinished.line)
        if values == "mixed" and where and not unfinished.append:
            warn(
                f"an interrupted write of {where[2]} at {where[1]} was given up, since another "
                f"program has written to {location}. Only some of its values may be there: check "
                "them, or write them again."
            )
        return target

    def _doubt(self, finished: Unfinished, patch: Patch) -> None:
        """Notes that a call which was interrupted as it reported its edit may not have returned.

        So may one of 0.7.0, which reported nothing.
        """
        with patch.root_attributes(self.zarr_format) as attrs:
            last = str(attrs.get("history")).rpartition("\n")[2]
            if last.startswith(finished.line) and (missing := mark_for_unmarked(last)):
                attrs["history"] += f" {missing}"
        if marks := re.search(r"\[unreported (\w+ \w+)\] is (\[.* by \w+\])$", finished.line):
            with patch.root_attributes(self.zarr_format) as attrs:
                if marks[2] in str(attrs.get("history")) and marks[1] not in attrs["history"]:
                    doubtful = f"{marks[2]} [doubtful {marks[1]}]"
                    attrs["history"] = attrs["history"].replace(marks[2], doubtful)

    def _give_up(self, unfinished: Unfinished, values: str | None, patch: Patch) -> None:
        """Notes that an edit was given up with these `values`, and makes the documents agree."""
        call = re.search(r"\(edit \w+ of [^\n]*$", unfinished.line)
        with patch.root_attributes(self.zarr_format) as attrs:
            if not call or call[0].split()[1] in str(attrs):
                return
            line = (
                call[0].replace("(edit", "gridshift (gave up").replace("[unreported", "[abandoned")
            )
            if unfinished.changes_only_values and values == "new":
                line = unfinished.line
            elif unfinished.changes_only_values and values == "old":
                line = line.partition(" [abandoned")[0]
            attrs["history"] = f"{attrs.get('history', '')}\n{line}".lstrip()
        complete_documents(patch, self.zarr_format)

    def changed(self, change: Callable[[Patch], None], description: str) -> Target:
        """Makes `change` to some documents until it finds nothing to do, and returns that state."""
        state = self
        for _ in range(MAX_ATTEMPTS):
            with tempfile.TemporaryDirectory(prefix="gridshift-") as folder:
                change(patch := Patch(folder, state.group()))
                if patch.has_objects():
                    patch.consolidate()
                    plan = {"base": state.version, "request": 0, "description": description}
                    engine.call("edit", self.location, plan=json.dumps(plan | patch.fields(folder)))
                elif root_of(patch, self.zarr_format) == state.root:
                    return replace(state, finished=self.finished)
            state = self._open(self.location)
        raise GridshiftError(f"{self.location} keeps being changed\n  Make the same call again.")

    @classmethod
    def _open(cls, location: str, *options: str) -> Target:
        base = engine.call("edit", location, *options)
        if "://" in location or os.path.isdir(location):
            store = store_of(pinned(location, base["version"]))
            for zarr_format, (key, *_) in _ROOT_KEYS.items():
                if read_document(store, key):
                    root = root_of(store, zarr_format)
                    return cls(location, **base, store=store, zarr_format=zarr_format, root=root)
        return cls(location, **base)

    def group(self) -> Store:
        if self.store is None:
            raise RequestRefused(
                f"{self.location} holds no Zarr group\n  Write a whole result there first."
            )
        return self.store

    def is_same_state(self, other: Target) -> bool:
        return (self.version, self.root) == (other.version, other.root)

    def dataset(self, snapshot: str | None = None) -> xr.Dataset:
        """The whole store, lazily. Another edit may be under way, which must not fail this one."""
        stored = pinned(self.location, snapshot)
        with contextlib.suppress(GridshiftError):
            if self.version is not None:
                return cast(xr.Dataset, backend.open_stored(stored))
        options: dict[str, Any] = {"chunks": default_chunks(), "consolidated": False}
        state = self
        while True:
            try:
                with warnings.catch_warnings():
                    warnings.filterwarnings("ignore", "Object at __gridshift")
                    return cast(xr.Dataset, xr.open_zarr(store_of(stored), **options))
            except (ValueError, KeyError, OSError):
                if state.is_same_state(state := Target.open(self.location)):
                    raise


def finish_edit_behind(refusal: GridshiftError) -> bool:
    """Finishes the edit for which a source was refused, if there is one and this process may.

    The repetition of a killed call that reads its own store could not be planned otherwise.
    """
    return any(map(finish_edit, refusal.failure.objects if refusal.failure else ()))


def finish_edit(location: str) -> bool:
    """Whether `location` has had an unfinished edit, which has been finished or given up now."""
    with contextlib.suppress(Exception):  # The refusal then stands.
        if unfinished := Unfinished.find(store_of(location)):
            has_store = Target.open(location).store is not None
            consolidate_above(location)
            return has_store and Unfinished.find(store_of(location)) != unfinished
    return False


def root_of(store: Store, zarr_format: int) -> str:
    """The documents of the root of `store`, as text."""
    return json.dumps([read_document(store, key) for key in _ROOT_KEYS[zarr_format]])


def folder_beside(location: str) -> str:
    """The folder that holds `location`. A store that is a whole bucket has none but itself."""
    parent = location.rpartition("/")[0]
    return location if parent.endswith(":/") else parent or "/"


@contextlib.contextmanager
def creation_lock(location: str) -> Iterator[None]:
    """Makes the calls that may create a store at `location` take turns.

    The lock lies beside the store, whose own folder the nodes must make. No data depends on it, so
    a caller that may not write there goes without.
    """
    folder, name = folder_beside(location), location.rpartition("/")[2]
    if folder != location:
        digest = hashlib.sha256(os.fsencode(name)).hexdigest()
        folder = f"{folder.rstrip('/')}/.gridshift-lock-{digest[:16]}"
    holder = engine.Command(["edit", folder, "--lock"])
    is_held = False
    try:
        holder.wait_for_progress()
        is_held = True
        yield
    finally:
        holder.close_stdin()
        holder.ended(None if is_held else 1)
        with contextlib.suppress(OSError):
            os.rmdir(folder)
