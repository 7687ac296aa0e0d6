"""NetCDF files as the NetCDF library writes them, and xarray's reading of them."""

import warnings
from pathlib import Path

import netCDF4
import numpy as np
import xarray as xr

from support.data.archives import weather
from support.data.oracle import Request, open_joined, open_zarr

P90 = Request(chunks={"time": "year", "lat": 4, "lon": 5}, reduce=("quantile:0.9",), by="year")
DEFLATE = {"zlib": True, "shuffle": True, "chunksizes": (9, 5, 6)}


def write_file(data: xr.Dataset, path: Path, format="NETCDF4", records=True, time=None, **encoding):
    """`time` is the encoding of the dates, and `encoding` that of each data variable."""
    path.parent.mkdir(parents=True, exist_ok=True)
    encodings = {name: encoding for name in data.data_vars} | ({"time": time} if time else {})
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        unlimited = ["time"] if records else []
        data.to_netcdf(
            path, format=format, engine="netcdf4", encoding=encodings, unlimited_dims=unlimited
        )
    return path


def write_files(folder: Path, files, **options) -> Path:
    """`folder`, with a numbered file for each of the datasets `files`."""
    for number, data in enumerate(files):
        write_file(data, folder / f"{number}.nc", records=False, **options)
    return folder


def packed(data: xr.Dataset, dtype=np.float64) -> dict:
    """A scale and an offset of these values' own, as ERA5's files have."""
    low, high = (float(end) for end in (data.to_array().min(), data.to_array().max()))
    scale, offset = np.nan_to_num([(high - low + 1) / 65000, (high + low) / 2], nan=1).astype(dtype)
    return {"dtype": "i2", "scale_factor": scale, "add_offset": offset, "_FillValue": -32767}


def monthly(folder: Path, data: xr.Dataset | None = None, is_packed=False) -> list[Path]:
    """A compressed file for each month, by default of 2019 and 2020."""
    months = (weather(731) if data is None else data).resample(time="MS")
    return [
        write_file(
            month,
            folder / f"{str(start)[:7]}.nc",
            **DEFLATE,
            **(packed(month) if is_packed else {}),
        )
        for start, month in months
    ]


def open_files(paths) -> xr.Dataset:
    """The files in this order, with the first of each repeated time step."""
    options = {"data_vars": "minimal", "coords": "minimal", "compat": "override", "join": "exact"}
    with xr.open_mfdataset(paths, combine="nested", concat_dim="time", **options) as data:
        return data.drop_duplicates("time").compute(scheduler="synchronous")


def check(request: Request, expected: xr.Dataset, dest):
    """Asserts that `dest` has the result of `request` on the values of `expected`."""
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        for name in request.vars:
            selected = request.select(expected)[name]
            if request.reduce:
                request.check_reduction(selected, open_zarr(dest))
            else:
                xr.testing.assert_equal(open_joined(dest)[name], selected)


def write_series(path: Path, values, dtype="f4", attrs=(), times=None, time_attrs=(), **options):
    """A file with `air(time, lat, lon)`, in which each of 2 x 2 cells has these stored `values`.

    Unlike xarray, this writes the attributes as they are given. `times` keep their type.
    """
    times = np.arange(float(len(values))) if times is None else np.asarray(times)
    path.parent.mkdir(parents=True, exist_ok=True)
    with netCDF4.Dataset(path, "w") as file:
        for dim, length in [("time", None), ("lat", 2), ("lon", 2)]:
            file.createDimension(dim, length)
        file.createVariable("time", times.dtype, ["time"])[:] = times
        file["time"].setncatts({"units": "days since 2000-01-01"} | dict(time_attrs))
        for name, units in [("lat", "degrees_north"), ("lon", "degrees_east")]:
            file.createVariable(name, "f4", [name])[:] = [0, 10]
            file[name].units = units
        air = file.createVariable("air", dtype, ["time", "lat", "lon"], **options)
        air[:] = np.broadcast_to(np.array(values, dtype)[:, None, None], (len(values), 2, 2))
        # The library takes a `_FillValue` of another type only by this detour.
        air.setncatts({key.replace("_FillValue", "fill"): it for key, it in dict(attrs).items()})
        if "_FillValue" in attrs:
            air.renameAttribute("fill", "_FillValue")
    return path
