"""`to_zarr` into a part of a store that exists."""

from __future__ import annotations

import contextlib
import copy
import importlib
import itertools
import re
import threading
from collections.abc import Iterator, Mapping
from fnmatch import fnmatchcase
from glob import glob
from typing import Any

import xarray as xr

from gridshift import stores
from gridshift.api import carried
from gridshift.api.lazy_files import place_holding
from gridshift.api.logical_plan import with_all_inputs
from gridshift.api.origins import origin_of
from gridshift.edit.history import finished_here
from gridshift.edit.meaning import CHECKED_ELSEWHERE
from gridshift.edit.opened import Opened
from gridshift.edit.region import Edit
from gridshift.edit.target import Target, creation_lock, folder_beside
from gridshift.edit.write import NewData, write
from gridshift.engine.clusters import Cluster
from gridshift.errors import DestinationInUse, GridshiftError, RequestRefused, StoreFailed
from gridshift.locations import Location
from gridshift.result.store import StoredResult, default_chunks, planned_objects, store_of
from gridshift.result.temporary import temporary_store

_importing_dask = threading.Lock()


@contextlib.contextmanager
def _reporting_store_failures(location: str) -> Iterator[None]:
    """Raises `StoreFailed` for the errors that the engine and each library have for one."""
    import obstore.exceptions

    try:
        yield
    except GridshiftError as error:
        if type(error) is GridshiftError and error.failure and error.failure.kind == "store_failed":
            raise StoreFailed.of(error.failure) from error
        raise
    except (obstore.exceptions.BaseError, OSError) as error:
        cause = f"{type(error).__name__}: {error}".splitlines()[0]
        raise StoreFailed(
            f"the change of {location} has failed ({cause})\n"
            "  Make the same call again once the store is back. That finishes what has begun."
        ) from error


def edit_store(
    lazy: Any,
    store: Location,
    edit: Edit,
    options: Mapping[str, Any],
    cluster: Cluster,
    **running: Any,
) -> xr.Dataset:
    """Puts the result of the Computation `lazy` into `store`. See `to_zarr`."""
    _import_dask()
    location = stores.register(store, options.get("storage_options")).rstrip("/")
    with _reporting_store_failures(location):
        return _edit_or_create(lazy, store, location, edit, options, cluster, running)


def _edit_or_create(
    lazy: Any,
    store: Location,
    location: str,
    edit: Edit,
    options: Mapping[str, Any],
    cluster: Cluster,
    running: Mapping[str, Any],
) -> xr.Dataset:
    target = None
    with creation_lock(location) if edit.may_create() else contextlib.nullcontext():
        if edit.may_create() and not (target := _whole_store(location)):
            try:  # This also resumes a call that was killed as it created the store.
                created: xr.Dataset = lazy.to_zarr(store, cluster=cluster, **running, **options)
                return created
            except DestinationInUse:
                if not (target := _whole_store(location)):
                    raise

    known_edits = _edits_before_copy(lazy, location)

    def plan(target: Target) -> NewData:
        return _new_data(lazy, target, options, cluster, running, known_edits)

    return write(edit, plan, target or Target.open(location))


def _import_dask() -> None:
    """xarray imports Dask at its first use, which fails if two threads do so at once."""
    with _importing_dask:
        if default_chunks() is not None:
            importlib.import_module("dask.array")


def _whole_store(location: str) -> Target | None:
    """None if there is no store, or only a part of a result."""
    try:
        target = Target.open(location)
    except DestinationInUse:
        return None
    return None if target.store is None else target


def _new_data(
    lazy: Any,
    target: Target,
    options: Mapping[str, Any],
    cluster: Cluster,
    running: Mapping[str, Any],
    known_edits: frozenset[str] | None,
) -> NewData:
    if (options.get("zarr_format") or target.zarr_format) != target.zarr_format:
        raise RequestRefused(f"{target.location} has zarr_format={target.zarr_format}")
    options = {**options, "zarr_format": target.zarr_format, "consolidated": None}
    if lazy._own_encodings():
        lazy = copy.copy(lazy)
        lazy._encoded_already = {*Opened.any_store(target.group()).stored}
    plan, _ = lazy._split(options)
    planned, _ = planned_objects(lazy._source, plan)
    if len(StoredResult.groups(planned)) > 1:
        raise RequestRefused("a result that needs several groups cannot go into another store")
    if (decoded := _with_ranges_applied(lazy, planned, target)) is not None:
        lazy, plan = decoded, decoded._split(options)[0]
        planned, _ = planned_objects(lazy._source, plan)
    requested = {str(name) for part in lazy._describe().parts.values() for name in part.data_vars}

    @contextlib.contextmanager
    def compute() -> Iterator[str]:
        with temporary_store(folder_beside(target.location), cluster) as result:
            lazy._start(result, cluster, dict(options), running["trace"]).wait(running["progress"])
            yield result

    nodes = with_all_inputs(variable.node for variable in lazy._written.values())
    sources = {node.fields.get("source") or lazy._source for node in nodes if node.op == "scan"}
    inside = {source for source in sources if _lies_in(source, target.location)}
    reads_target = bool(inside) or any(_matches(source, target.location) for source in sources)
    scanned = (node.fields["variables"] for node in nodes if node.op == "scan")
    changes_input = reads_target and not requested.isdisjoint(itertools.chain(*scanned))
    reads_others = inside != sources
    return NewData(
        lazy._source + plan,
        requested,
        planned,
        carried.of_all(lazy._written.values()).keys(),
        compute,
        reads_target,
        changes_input,
        reads_others,
        known_edits,
    )


def _edits_before_copy(lazy: Any, location: str) -> frozenset[str] | None:
    """See `NewData.edits_before_copy`."""
    origins = map(origin_of, with_all_inputs(variable.node for variable in lazy._written.values()))
    copies = [origin.edits for origin in origins if origin and origin.lies_in(location)]
    return frozenset.intersection(*copies) | finished_here.call_ids if copies else None


def _with_ranges_applied(lazy: Any, planned: Mapping[str, bytes], target: Target) -> Any:
    """`lazy`, decoding each plain copy whose valid range the store lacks. None if there is none.

    A copy keeps flagged values, and only its attribute marks them. The engine decodes them as the
    source's `valid_range=` says.
    """
    new = Opened.result(store_of(planned))
    ranged = [name for name in lazy._written if name in new.stored and new.coding(name).has_range()]
    if not ranged:
        return None
    old, variables = Opened.any_store(target.group()), dict(lazy._written)
    for name in ranged:
        if name in old.stored and new.coding(name).has_range_beyond(old.coding(name)):
            attrs = new.stored[name].attrs
            kept = {key: attrs[key] for key in attrs.keys() - CHECKED_ELSEWHERE}
            variables[name] = variables[name].with_quantity(
                variables[name], dict(sorted(kept.items()))
            )
    decoded = copy.copy(lazy)
    decoded._written = variables
    return decoded


def _lies_in(source: str, location: str) -> bool:
    return not source.startswith(("http://", "https://")) and bool(
        place_holding([source], [location])
    )


def _matches(pattern: str, location: str) -> bool:
    """Whether `location` is one of the stores that the glob `pattern` joins."""
    if braces := re.search(r"\{([^{}]*)\}", pattern):
        start, end = pattern[: braces.start()], pattern[braces.end() :]
        return any(_matches(start + choice + end, location) for choice in braces[1].split(","))
    if "://" in pattern:
        return fnmatchcase(location, pattern.rstrip("/"))
    return place_holding(glob(pattern, recursive=True), [location]) is not None
