"""Opens results: `gridshift.open`, and `xarray.open_dataset(..., engine="gridshift")`."""

from __future__ import annotations

import contextlib
from collections.abc import Iterable
from typing import Any

import xarray as xr
from xarray.backends import BackendEntrypoint, StoreBackendEntrypoint

from gridshift import engine
from gridshift.edit.recovery import Unfinished
from gridshift.errors import RequestRefused
from gridshift.locations import Location, absolute
from gridshift.result.basic_store import BasicStore
from gridshift.result.completeness import check_report
from gridshift.result.snapshot import pinned
from gridshift.result.store import StoredResult, claim_at, default_chunks, store_of
from gridshift.stores import StorageOptions

_OF_FILES = (".nc", ".nc4", ".h5", ".hdf5", ".grib", ".grib2", ".grb", ".grb2")
"""The endings of single files, of which none is a result that `open` reads."""


def open(
    store: Location,
    *,
    partial: bool = False,
    storage_options: StorageOptions = None,
    **options: Any,
) -> Any:
    """Opens a result lazily, as one Dataset whichever its layout.

    Results that lie in named groups, as a yearly one beside a monthly one does, give a DataTree.

    Parameters
    ----------
    store
        A path, or a URL in a bucket.
    partial
        Open it even if chunks are missing. Those read as NaN, or as a count of -1, so booleans and
        integers become floats. Reading an integer that float64 would round is an error. Beside
        each variable stands a boolean `NAME_present`, which tells them from values that are NaN:
        it is True where the chunk was there when the result was opened.
    storage_options
        The bucket's credentials and endpoint, as for `gridshift.source`.
    **options
        For `xarray.open_dataset`, such as `decode_times=False` or `group="yearly"`. The variables
        are Dask arrays if Dask is installed, unless `chunks=None`.

    Raises
    ------
    IncompleteResult
        If chunks are missing, and `partial` is False.
    """
    advice = "To compute from other data, use gridshift.source. To look at it, use xarray."
    if str(store).lower().endswith(_OF_FILES):
        raise RequestRefused(f"gridshift.open reads only the results of to_zarr\n  {advice}")
    reader = engine.of(store)
    try:
        stored = reader.pinned(reader.locate(store, storage_options), partial=partial)
        return open_stored(stored, partial, **options)
    except RequestRefused as refusal:
        if "holds no Gridshift result" in str(refusal):
            refusal.args = (f"{refusal.args[0]}\n  {advice}",)
        raise


def open_stored(location: Any, partial: bool = False, **options: Any) -> Any:
    """Like `open`, for a location that is registered, or for what `Engine.pinned` gives."""
    options.setdefault("chunks", default_chunks())
    group = options.pop("group", None)

    def dataset(name: str | None) -> xr.Dataset:
        return xr.open_dataset(
            location, engine=GridshiftBackend, partial=partial, group=name, **options
        )

    opened = dataset(group)
    if opened.data_vars or group is not None:
        return opened
    return xr.DataTree.from_dict(
        {name or "/": dataset(name) for name in StoredResult.groups(location)}
    )


class GridshiftBackend(BackendEntrypoint):
    """The xarray backend behind `gridshift.open`."""

    description = "Open a Gridshift result, in any layout, after checking that it is complete"
    # `decode_cf=False` needs these. xarray finds them itself only once it has loaded all plugins.
    open_dataset_parameters = (
        "mask_and_scale",
        "decode_times",
        "decode_timedelta",
        "decode_coords",
        "concat_characters",
    )

    def open_dataset(
        self,
        filename_or_obj: Any,
        *,
        partial: bool = False,
        group: str | None = None,
        drop_variables: str | Iterable[str] | None = None,
        mask_and_scale: bool = True,
        decode_times: Any = True,
        decode_timedelta: Any = None,
        decode_coords: Any = True,
        concat_characters: bool = True,
    ) -> xr.Dataset:
        location = filename_or_obj
        if not isinstance(location, BasicStore):
            location = pinned(absolute(location))
        groups = _checked_groups(location, partial, decode_times is not False)
        if (name := (group or "").strip("/")) not in groups:
            raise KeyError(f"{location} has no named group {group!r}, only {sorted(groups)[1:]}")
        return StoreBackendEntrypoint().open_dataset(
            groups[name],
            drop_variables=drop_variables,
            mask_and_scale=mask_and_scale,
            decode_times=decode_times,
            decode_timedelta=decode_timedelta,
            decode_coords=decode_coords,
            concat_characters=concat_characters,
        )


def _checked_groups(
    location: str | BasicStore, partial: bool, decode_times: bool
) -> dict[str, StoredResult]:
    """The groups of the very result that was checked, and not of one that has begun there since."""
    # A snapshot is always whole, and a remote cluster has checked the version that it serves.
    if isinstance(location, BasicStore):
        return StoredResult.groups(location, partial, decode_times)
    before = None
    with contextlib.suppress(Exception):  # The check says better why a store cannot be read.
        before = claim_at(location)
    while True:
        report = engine.ask("verify", location, quick=True)
        check_report(location, report, partial, lambda: Unfinished.find(store_of(location)))
        groups = StoredResult.groups(location, partial, decode_times)
        if (after := claim_at(location)) == before:
            return groups
        before = after
