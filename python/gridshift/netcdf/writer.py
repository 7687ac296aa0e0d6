"""Writes one NetCDF4 file: netCDF4 defines the variables, and h5py puts their chunks in place.

Nothing is decoded. The variables that a job computed are told from the others by being Dask arrays.
"""

from __future__ import annotations

import contextlib
import json
import math
import os
import re
import unicodedata
from collections import deque
from collections.abc import Hashable, Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from gridshift import portable
from gridshift.netcdf import chunks, labels, numbers

_RESERVED = re.compile(
    r"CLASS|NAME|(DIMENSION|REFERENCE)_LIST|_ARRAY_DIMENSIONS|_Codecs|_Format|_IsNetcdf4|_NCProperties"
    r"|_Netcdf4(Coordinates|Dimid)|_SuperblockVersion|_nc3_strict|_(nczarr|NCZARR)_[a-zA-Z]+|"
)
"""The names that the NetCDF library does not let an attribute have."""
_FORBIDDEN = re.compile(r"[/\x00-\x1f\x7f]|^[^\w\x80-\U0010ffff]| $")
"""The characters that a name cannot have, or not in that place."""
_LEVEL_UNITS = ("Pa", "hPa", "mbar", "millibar", "millibars", "mb", "m", "km", "cm", "level")
_LEVEL_NAMES = ("height", "depth", "altitude", "air_pressure")
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
"""The numbers of two settings of glibc's `mallopt`."""


@contextlib.contextmanager
def returning_freed_blocks() -> Iterator[None]:
    """Stops glibc from keeping a freed block for each of zarr's threads (journal 965)."""
    mallopt = portable.c_function("mallopt", otherwise=0)
    mallopt(_M_MMAP_THRESHOLD, 1 << 20)
    try:
        yield
    finally:
        # They no longer rise by themselves, so they get the values to which they would.
        mallopt(_M_MMAP_THRESHOLD, 32 << 20)
        mallopt(_M_TRIM_THRESHOLD, 64 << 20)


class Storage(NamedTuple):
    """How one variable is stored in a file."""

    filters: chunks.Filters
    chunk: Mapping[Hashable, int] | None
    """The length of a chunk along each dimension, if the request gives it."""
    declares_nan: bool
    """Whether floats without another mask get NaN as their `_FillValue`."""
    stored: chunks.StoredChunks | None
    """The job's chunks, if the file can take them as they are."""


def in_file_order(dataset: xr.Dataset) -> dict[Hashable, xr.Variable]:
    """The variables that a job has computed, with time first, as CDO and NCO expect."""
    time, variables = _record_dim(dataset), dataset.variables
    return {
        name: variables[name].transpose(time, ..., missing_dims="ignore")
        for name in _computed(dataset)
    }


def write(
    dataset: xr.Dataset, path: Path, storage: Mapping[Hashable, Storage], result: str, threads: int
) -> None:
    """Writes `dataset`, a part of the Zarr `result`, with time as its unlimited dimension."""
    import h5py
    import netCDF4

    time, names, tasks = _record_dim(dataset), _computed(dataset), {}
    coordinates = {name: own.dims for name, own in dataset.coords.items() if own.dims != (name,)}
    others = dataset.drop_vars(names).variables.items()
    rest: Any = xr.Dataset({name: _small_variable(variable) for name, variable in others})
    rest.attrs = _storable({"Conventions": "CF-1.11"} | dataset.attrs)
    detached = _levels_without_room(dataset)
    coordinates = {name: dims for name, dims in coordinates.items() if name not in detached}
    rest.to_netcdf(path, engine="netcdf4", unlimited_dims=[time] if time in rest.dims else [])

    with netCDF4.Dataset(path, "a") as file:
        if detached:  # xarray and Gridshift take these for coordinates of all variables.
            file.coordinates = " ".join(detached)
        for dim in dataset.sizes.keys() - file.dimensions.keys():
            file.createDimension(str(dim), dataset.sizes[dim])
        for name, given in in_file_order(dataset).items():
            variable, (filters, asked, declares_nan, stored) = (
                numbers.of_values(given),
                storage[name],
            )
            if attached := [
                str(it) for it, dims in coordinates.items() if {*dims} <= {*given.dims}
            ]:
                variable.attrs["coordinates"] = " ".join(attached)
            if not declares_nan and np.isnan(variable.attrs.get("_FillValue", 0)):
                del variable.attrs["_FillValue"]
            if stored and variable.dtype.itemsize == given.dtype.itemsize:
                shape, own = stored.shape(), stored.tasks(result)
            else:
                shape = chunks.shape_within(variable.data.chunksize, variable.dtype.itemsize)
                if asked:
                    shape = [min(asked[dim], size) for dim, size in variable.sizes.items()]
                own = chunks.encoding_tasks(variable.data, shape, filters)
            target = _create(file, str(name), variable, shape, filters)
            if shape:
                tasks[unicodedata.normalize("NFC", str(name))] = variable.shape, own
            else:
                target[...] = variable.data.compute(scheduler="synchronous")

    with h5py.File(path, "r+") as hdf5, ThreadPoolExecutor(threads + 1) as pool:
        for name, (size, own) in tasks.items():
            # NetCDF renames a variable that has the name of a dimension.
            target = hdf5.get(f"_nc4_non_coord_{name}") or hdf5[name]
            target.resize(size)
            syncing = pool.submit(lambda: None)
            for encoded in _in_order(pool, own, threads):
                for corner, chunk in encoded:
                    target.id.write_direct_chunk(corner, chunk)
                del encoded
                if syncing.done() and hasattr(os, "fdatasync"):  # The disk works meanwhile.
                    syncing.result()
                    syncing = pool.submit(os.fdatasync, hdf5.id.get_vfd_handle())
            syncing.result()


def _in_order(pool: ThreadPoolExecutor, tasks: Iterable[chunks.Task], ahead: int) -> Iterator[Any]:
    """The results of `tasks`, of which at most `ahead` are being made or held at a time."""
    started: deque[Future[Any]] = deque()
    for task in tasks:
        started.append(pool.submit(task, pool))
        if len(started) == ahead:
            yield started.popleft().result()
    while started:
        yield started.popleft().result()


def _small_variable(given: xr.Variable) -> xr.Variable:
    """A coordinate, its bounds or a grid mapping, in a form that xarray writes as it is."""
    variable = xr.Variable(given.dims, given.values, given.attrs)
    if variable.dtype.kind in "iuf":
        variable = numbers.of_labels(variable)
    variable.attrs, variable.encoding = _storable(variable.attrs), {"_FillValue": None}
    if variable.dtype.kind in "OTU":
        variable.encoding["dtype"] = "S1"  # CDO fails on NetCDF4's own strings.
    return variable


def _create(
    file: Any, name: str, variable: xr.Variable, chunk: list[int], filters: chunks.Filters
) -> Any:
    attrs = dict(variable.attrs)
    target = file.createVariable(
        name,
        variable.dtype,
        variable.dims,
        fill_value=attrs.pop("_FillValue", False),
        chunksizes=chunk or None,
        compression="zlib" if filters.level else None,
        complevel=filters.level,
        shuffle=filters.shuffles,
    )
    target.setncatts(_storable(attrs))
    target.set_auto_maskandscale(False)
    return target


def _storable(attrs: Mapping[Any, Any]) -> dict[Any, Any]:
    """NetCDF holds text, numbers and lists of either. Any other attribute becomes JSON text.

    A name that NetCDF does not allow gets underscores.
    """

    def is_plain(value: Any) -> bool:
        items = value if isinstance(value, list) else [value]
        is_uniform = any(
            items and all(type(item) in types for item in items) for types in ({str}, {int, float})
        )
        is_array = isinstance(value, np.ndarray | np.generic)
        return is_array or (is_uniform and np.asarray(items).dtype != object)

    storable = {}
    for key, value in attrs.items():
        name = _FORBIDDEN.sub("_", key.encode()[:240].decode(errors="ignore"))
        while _RESERVED.fullmatch(name) or (name != key and (name in attrs or name in storable)):
            name += "_"
        storable[name] = value if is_plain(value) else json.dumps(value)
    return storable


def _computed(dataset: xr.Dataset) -> list[Hashable]:
    return [name for name, array in dataset.data_vars.items() if array.chunks is not None]


def largest_block_bytes(dataset: xr.Dataset) -> int:
    """The size of the largest block that `write` would read."""
    arrays = [dataset[name].data for name in _computed(dataset)]
    return max(int(math.prod(array.chunksize) * array.itemsize) for array in arrays)


def _record_dim(dataset: xr.Dataset) -> Hashable | None:
    """Time, or what stands for it in a climatology: CDO reads no four dimensions without one."""
    if (time := labels.time_dim(dataset)) is not None:
        return time
    dims = _widest_dims(dataset)
    keys = [dim for dim in dims if not _is_horizontal(dataset[dim])]
    if dims[3:]:
        return min(keys, key=lambda dim: _is_vertical(dataset[dim]), default=None)
    return dims[0] if dims[2:] and dims[0] in keys and _scalar_levels(dataset) else None


def _levels_without_room(dataset: xr.Dataset) -> list[str]:
    """The scalar levels, if CDO would take a dimension for the levels too, and read nothing."""
    others = {*_widest_dims(dataset)} - {_record_dim(dataset)}
    return _scalar_levels(dataset) if len(others) > 2 else []


def _widest_dims(dataset: xr.Dataset) -> tuple[Hashable, ...]:
    return max((dataset[name].dims for name in _computed(dataset)), key=len)


def _scalar_levels(dataset: xr.Dataset) -> list[str]:
    return [str(name) for name, own in dataset.coords.items() if not own.ndim and _is_vertical(own)]


def _is_horizontal(labels: xr.DataArray) -> bool:
    axis = str(labels.attrs.get("axis", labels.name)).upper()
    return "degree" in str(labels.attrs.get("units")) or axis in ("X", "Y")


def _is_vertical(labels: xr.DataArray) -> bool:
    """By section 4.3 of the CF conventions, or by what CDO goes by."""
    axis, units, name = (str(labels.attrs.get(key)) for key in ("axis", "units", "standard_name"))
    return (
        "positive" in labels.attrs or axis == "Z" or units in _LEVEL_UNITS or name in _LEVEL_NAMES
    )
