"""`gridshift.source`, with which every request begins."""

from __future__ import annotations

from collections.abc import Iterable
from functools import partial
from typing import (
    Any,
    Literal,
    cast,
    overload,
)

import xarray as xr

from gridshift import icechunk_stores
from gridshift.api import opening
from gridshift.api.dataset import DataArray, Dataset
from gridshift.api.from_xarray import from_xarray
from gridshift.api.logical_plan import Node, Opened
from gridshift.api.old_results import check_is_not_old
from gridshift.api.request import Unreadable
from gridshift.api.variable import Variable
from gridshift.boundary import warn
from gridshift.errors import RequestRefused
from gridshift.escape import escape
from gridshift.locations import Location, absolute, as_one
from gridshift.result.store import ask_about_source
from gridshift.stores import Address, StorageOptions, of_source
from gridshift.wording import in_pythons_words


@overload
def source(location: xr.DataArray, **options: Any) -> DataArray: ...
@overload
def source(location: Any, **options: Any) -> Dataset: ...
def source(
    location: Location | Iterable[Location] | xr.Dataset | xr.DataArray,
    *,
    group: str | None = None,
    absent_chunks: Literal["error", "fill"] = "error",
    valid_range: Literal["error", "apply", "ignore"] = "error",
    extra_bytes: Literal["error", "padding"] = "error",
    old_result: Literal["error", "checked"] = "error",
    time_gaps: Literal["error", "recurring", "allow"] = "error",
    time_overlaps: Literal["error", "allow"] = "error",
    storage_options: StorageOptions = None,
    temp_store: Location | None = None,
    **of_xarray: Any,
) -> Dataset | DataArray:
    """Describes an archive of Zarr, Icechunk, NetCDF, GRIB or Kerchunk, from its metadata alone.

    Parameters
    ----------
    location
        A path, a URL of `s3://`, `gs://`, `az://` or `https://`, which may be signed, or
        `synth://?years=1980..2024&grid=300x600&seed=7`. NetCDF and GRIB files
        are named as one file, a folder, a glob or a list, and are joined along time. An Icechunk
        repository may also be given as a store, a session or a `Repository`.
        An xarray object is read from its files if it was only opened and sliced, without what is
        appended later. Otherwise it is copied to a temporary store, which lasts as long as Python.
    group
        The path of a group inside the archive.
    absent_chunks
        Whether a missing input chunk fails the job, or is read as the fill value.
    valid_range
        Whether a value outside its variable's `valid_range`, `valid_min` or `valid_max` fails the
        job, is missing as in netCDF4, or is data as in xarray. A plain rechunk keeps every value,
        and an xarray object gives the values that it shows.
    extra_bytes
        Whether bytes that could hold a lost GRIB message or NetCDF record are refused, or are
        padding.
    old_result
        Whether a result of Gridshift 0.6.0 or older is refused, or you have checked that none of
        the wrong answers of those versions applies to it.
    time_gaps
        Whether a computation along time is refused if steps are missing between two files.
        "recurring" accepts the gaps that every year or day has, as in an archive of summers.
    time_overlaps
        Whether files are refused if their steps may cover the same periods, or are one series.
    storage_options
        `{"anon": True}` for a public bucket, or the bucket's credentials and endpoint. Only nodes
        that this call's job starts get the latter: those of a running cluster have their own.
    temp_store
        A folder or bucket for that copy, which the nodes can read. By default the system's own.
    of_xarray
        The keywords of `xarray.open_dataset`. `drop_variables` and `use_cftime` are honoured,
        `chunks` and the like have no effect, and those that turn decoding off are refused.
    """
    honoured = opening.checked(of_xarray)
    if valid_range not in ("error", "apply", "ignore"):
        raise RequestRefused(f'valid_range is "error", "apply" or "ignore", not {valid_range!r}')
    if extra_bytes not in ("error", "padding"):
        raise RequestRefused(f'extra_bytes is "error" or "padding", not {extra_bytes!r}')
    if old_result not in ("error", "checked"):
        raise RequestRefused(f'old_result is "error" or "checked", not {old_result!r}')
    if time_gaps not in ("error", "recurring", "allow"):
        raise RequestRefused(f'time_gaps is "error", "recurring" or "allow", not {time_gaps!r}')
    if time_overlaps not in ("error", "allow"):
        raise RequestRefused(f'time_overlaps is "error" or "allow", not {time_overlaps!r}')
    if isinstance(location, xr.Dataset | xr.DataArray):
        if old_result == "error":
            check_is_not_old(location)
        if group:
            raise RequestRefused("an xarray object has no groups\n  Open that group with xarray.")
        if of_xarray:
            raise RequestRefused(f"an xarray object is open already, and takes no {min(of_xarray)}")
        if valid_range == "apply":
            raise RequestRefused(
                "an xarray object gives the values that it shows, whatever its valid range\n"
                "  Mask them with where(), or pass the path of its files."
            )
        of_files = partial(
            source,
            absent_chunks=absent_chunks,
            extra_bytes=extra_bytes,
            old_result=old_result,
            time_gaps=time_gaps,
            time_overlaps=time_overlaps,
        )
        return from_xarray(location, of_files, temp_store)  # type: ignore[no-any-return]
    if icechunk_stores.is_icechunk(location):
        location = icechunk_stores.address(location)
    files: list[Address] = []

    def register(file: Location) -> str:
        files.append(of_source(file, storage_options))
        return files[-1]

    location = as_one(location, register)
    location = f"{location}/{group.strip('/')}" if group else location
    address = Address.of(location if files[0].remote else absolute(location), files)
    padding = extra_bytes if extra_bytes == "padding" else None
    described = ask_about_source(
        "describe", address, no_dates=True, time_overlaps=time_overlaps, extra_bytes=padding
    )
    for warning in described["warnings"]:
        warn(escape(warning))
    left_out = {name: in_pythons_words(reason) for name, reason in described["left_out"].items()}
    for name, reason in left_out.items():
        warn(escape(f"leaving out {name}: {reason}"))
    dims = {name: variable["dims"] for name, variable in described["variables"].items()}
    if not dims and (reasons := list(left_out.values())):
        raise RequestRefused(f"no variable of {address} can be read: {reasons[0]}")
    if not dims:
        raise RequestRefused(
            f'{address} has no variables\n  If they lie in a group, name it: group="2019".'
        )
    fields = {
        "variables": list(dims),
        "absent_chunks": absent_chunks,
        "valid_range": None if valid_range == "error" else valid_range,
        "extra_bytes": padding,
        "old_result": None if old_result == "error" else old_result,
        "time_gaps": None if time_gaps == "error" else time_gaps,
        "time_overlaps": None if time_overlaps == "error" else time_overlaps,
    }
    opened = Opened(address, described["variables"], left_out, described["omitted"])
    scan = Node("scan", fields, opened=opened)
    dataset = Dataset._of(
        {name: Variable(address, scan.scanning([name]), name, tuple(dims[name])) for name in dims}
    )
    text_dims = described["text_dims"]
    dataset._unreadable = {
        name: Unreadable(reason, text_dims.get(name, ())) for name, reason in left_out.items()
    }
    dataset._is_whole = True
    return opening.as_opened(dataset, **honoured)


def open_dataset(filename_or_obj: Any, **options: Any) -> Dataset:
    """`source`, under xarray's name."""
    return cast(Dataset, source(filename_or_obj, **options))


def open_zarr(store: Any, group: str | None = None, **options: Any) -> Dataset:
    """`source`, under xarray's name."""
    return open_dataset(store, group=group, **options)


def open_dataarray(filename_or_obj: Any, **options: Any) -> DataArray:
    """The only variable of a `source`."""
    dataset = open_dataset(filename_or_obj, **options)
    if len(dataset) != 1:
        raise RequestRefused(f"there are several variables: {list(dataset)}\n  Use open_dataset.")
    return dataset[next(iter(dataset))]
