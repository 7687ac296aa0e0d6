"""Writes one NetCDF4 file: xarray writes the coordinates, and the data is copied block by block.

Nothing is decoded. The variables that a job computed are told from the others by being Dask arrays.
"""

from __future__ import annotations

import contextlib
import ctypes
import json
import math
import re
from collections.abc import Hashable, Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

from gridshift.netcdf import labels, numbers

_MAX_CHUNK_BYTES = 4 << 20
"""The largest HDF5 chunk. Readers cache a few of this size by default."""
_RESERVED = re.compile(
    r"CLASS|NAME|(DIMENSION|REFERENCE)_LIST|_ARRAY_DIMENSIONS|_Codecs|_Format|_IsNetcdf4|_NCProperties"
    r"|_Netcdf4(Coordinates|Dimid)|_SuperblockVersion|_nc3_strict|_(nczarr|NCZARR)_[a-zA-Z]+|"
)
"""The names that the NetCDF library does not let an attribute have."""
_FORBIDDEN = re.compile(r"[/\x00-\x1f\x7f]|^[^\w\x80-\U0010ffff]| $")
"""The characters that a name cannot have, or not in that place."""
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
"""The numbers of two settings of glibc's `mallopt`."""


@contextlib.contextmanager
def returning_freed_blocks() -> Iterator[None]:
    """Stops glibc from keeping a freed block for each of zarr's threads (journal 965)."""
    mallopt = getattr(ctypes.CDLL(None), "mallopt", lambda *_: 0)
    mallopt(_M_MMAP_THRESHOLD, 1 << 20)
    try:
        yield
    finally:
        # They no longer rise by themselves, so they get the values to which they would.
        mallopt(_M_MMAP_THRESHOLD, 32 << 20)
        mallopt(_M_TRIM_THRESHOLD, 64 << 20)


def write(dataset: xr.Dataset, path: Path, is_compressed: bool) -> None:
    """Writes `dataset` with time as the first, unlimited dimension, as CDO and NCO expect."""
    import dask.array
    import netCDF4

    time, names = _record_dim(dataset), _computed(dataset)
    coordinates = {name: own.dims for name, own in dataset.coords.items() if own.dims != (name,)}
    others = dataset.drop_vars(names).variables.items()
    rest: Any = xr.Dataset({name: _small_variable(variable) for name, variable in others})
    rest.attrs = _storable({"Conventions": "CF-1.11"} | dataset.attrs)
    rest.to_netcdf(path, engine="netcdf4", unlimited_dims=[time] if time in rest.dims else [])

    with netCDF4.Dataset(path, "a") as file:
        for dim in dataset.sizes.keys() - file.dimensions.keys():
            file.createDimension(str(dim), dataset.sizes[dim])
        for name in names:
            variable = dataset[name].variable.transpose(time, ..., missing_dims="ignore")
            attached = [own for own, dims in coordinates.items() if set(dims) <= set(variable.dims)]
            variable = numbers.of_values(variable)
            target = _create(file, str(name), variable, attached, is_compressed)
            dask.array.store(variable.data, target, lock=False, scheduler="synchronous")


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
    file: Any, name: str, variable: xr.Variable, coordinates: list[Any], is_compressed: bool
) -> Any:
    dtype, attrs = variable.dtype, dict(variable.attrs)
    if coordinates:
        attrs["coordinates"] = " ".join(coordinates)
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


def _chunk_shape(block: tuple[int, ...], element_bytes: int) -> list[int]:
    """The shape of a block, with its longest axis halved until it is small enough."""
    shape = list(block)
    while math.prod(shape) * element_bytes > _MAX_CHUNK_BYTES:
        longest = shape.index(max(shape))
        shape[longest] = -(-shape[longest] // 2)
    return shape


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
    dims = max((dataset[name].dims for name in _computed(dataset)), key=len)
    others = (dim for dim in dims if "degree" not in str(dataset[dim].attrs.get("units")))
    return (
        next((dim for dim in others if dataset[dim].dtype.kind in "iuf"), None)
        if dims[3:]
        else None
    )
