"""Writes one NetCDF4 file: xarray encodes the coordinates, and the data is copied as it is stored.

The variables that a job computed are told from the others by being Dask arrays.
"""

from __future__ import annotations

import json
import math
from collections.abc import Hashable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

from gridshift.result.dates import CFTIME_FILL

_MAX_CHUNK_BYTES = 4 << 20
"""The largest HDF5 chunk. Readers cache a few of this size by default."""
_IN_THE_VARIABLES_TYPE = (
    *("_FillValue", "missing_value", "valid_min", "valid_max", "valid_range"),
    *("flag_values", "flag_masks"),
)
"""The attributes that CF wants in their variable's type. JSON has not kept that."""


def write(dataset: xr.Dataset, path: Path, is_compressed: bool) -> None:
    """Writes `dataset` with time as the first, unlimited dimension, as CDO and NCO expect."""
    import dask.array
    import netCDF4

    time, names = _record_dim(dataset), _computed(dataset)
    coordinates = {name: own.dims for name, own in dataset.coords.items() if own.dims != (name,)}
    rest: Any = dataset.drop_vars(names).reset_coords().copy()
    rest.attrs = _storable({"Conventions": "CF-1.11"} | rest.attrs)
    for variable in rest.variables.values():
        variable.attrs = _storable(variable.attrs)
        variable.encoding.setdefault("_FillValue", None)
        if variable.dtype.kind in "OTU" and "units" not in variable.encoding:
            variable.encoding["dtype"] = "S1"  # CDO fails on NetCDF4's own strings.
    rest.to_netcdf(path, engine="netcdf4", unlimited_dims=[time] if time else [])

    with netCDF4.Dataset(path, "a") as file:
        for dim in dataset.sizes.keys() - file.dimensions.keys():
            file.createDimension(str(dim), dataset.sizes[dim])
        for name in names:
            variable = dataset[name].variable.transpose(time, ..., missing_dims="ignore")
            attached = [own for own, dims in coordinates.items() if set(dims) <= set(variable.dims)]
            target = _create(file, str(name), variable, attached, is_compressed)
            values = variable.data.astype(target.dtype)
            dask.array.store(values, target, lock=False, scheduler="synchronous")


def _create(
    file: Any, name: str, variable: xr.Variable, coordinates: list[Any], is_compressed: bool
) -> Any:
    dtype = np.dtype({"bool": "i1", "float16": "f4"}.get(variable.dtype.name, variable.dtype.name))
    attrs = dict(variable.attrs)
    if CFTIME_FILL in attrs:
        attrs["_FillValue"] = attrs.pop(CFTIME_FILL)
    if variable.dtype == bool:
        attrs["dtype"] = "bool"
    if coordinates:
        attrs["coordinates"] = " ".join(coordinates)
    if dtype.kind == "f" and "missing_value" not in attrs:
        attrs.setdefault("_FillValue", np.nan)
    for key in attrs.keys() & _IN_THE_VARIABLES_TYPE:
        given = np.asarray(attrs[key])
        if given.dtype.kind in "iuf" and (dtype.kind == "f" or (given % 1 == 0).all()):
            attrs[key] = _in_type(given, dtype, may_wrap="_Unsigned" in attrs)
    target = file.createVariable(
        name,
        dtype,
        variable.dims,
        fill_value=attrs.pop("_FillValue", False),
        chunksizes=_chunk_shape(variable.data.chunksize, dtype.itemsize) or None,
        compression="zlib" if is_compressed else None,
        complevel=1,
    )
    target.setncatts(_storable(attrs))
    target.set_auto_maskandscale(False)
    target.set_var_chunk_cache(size=_MAX_CHUNK_BYTES)
    return target


def _in_type(numbers: np.ndarray, dtype: np.dtype[Any], may_wrap: bool) -> np.ndarray:
    """`numbers` as `dtype`, unless an integer would change and so mask another value."""
    cast = numbers.astype(dtype)
    return cast if dtype.kind == "f" or may_wrap or (cast == numbers).all() else numbers


def _chunk_shape(block: tuple[int, ...], element_bytes: int) -> list[int]:
    """The shape of a block, with its longest axis halved until it is small enough."""
    shape = list(block)
    while math.prod(shape) * element_bytes > _MAX_CHUNK_BYTES:
        longest = shape.index(max(shape))
        shape[longest] = -(-shape[longest] // 2)
    return shape


def _storable(attrs: Mapping[Any, Any]) -> dict[Any, Any]:
    """NetCDF holds text, numbers and lists of either. Any other attribute becomes JSON text."""

    def is_plain(value: Any) -> bool:
        items = value if isinstance(value, list) else [value]
        return isinstance(value, np.ndarray | np.generic) or any(
            items and all(type(item) in types for item in items) for types in ({str}, {int, float})
        )

    return {key: value if is_plain(value) else json.dumps(value) for key, value in attrs.items()}


def _computed(dataset: xr.Dataset) -> list[Hashable]:
    return [name for name, array in dataset.data_vars.items() if array.chunks is not None]


def largest_block_bytes(dataset: xr.Dataset) -> int:
    """The size of the largest block that `write` would read."""
    arrays = [dataset[name].data for name in _computed(dataset)]
    return max(int(math.prod(array.chunksize) * array.itemsize) for array in arrays)


def _record_dim(dataset: xr.Dataset) -> Hashable | None:
    """Time, or what stands for it in a climatology: CDO reads no four dimensions without one."""
    if (time := time_dim(dataset)) is not None:
        return time
    dims = max((dataset[name].dims for name in _computed(dataset)), key=len)
    others = (dim for dim in dims if "degree" not in str(dataset[dim].attrs.get("units")))
    return (
        next((dim for dim in others if dataset[dim].dtype.kind in "iuf"), None)
        if dims[3:]
        else None
    )


def time_dim(dataset: xr.Dataset) -> Hashable | None:
    """The dimension whose labels are dates. Among several, the one that is called `time`."""
    dated = [dim for dim, index in dataset.indexes.items() if hasattr(index, "year")]
    return "time" if "time" in dated else next(iter(dated), None)
