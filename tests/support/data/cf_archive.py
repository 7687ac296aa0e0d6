"""A small archive with each feature of the CF conventions that real archives use."""

import warnings
from pathlib import Path

import numpy as np
import xarray as xr

from support.data.archives import weather

PACKING = {"dtype": "i2", "scale_factor": 0.01, "add_offset": 100.0, "_FillValue": -32767}


def cf_dataset(**dates) -> xr.Dataset:
    """Floats with NaNs, packed integers, and every kind of coordinate."""
    dataset = weather(835, (6, 7), start="2018-12-20", freq="12h", **dates)
    random = np.random.default_rng(7)
    time, lat = dataset.indexes["time"], np.linspace(62.5, 50, 6)
    rain = random.gamma(1, 4, dataset["t2m"].shape)
    rain[:, 0, 0] = np.nan
    about_rain = {"units": "mm", "grid_mapping": "crs", "cell_methods": "time: sum"}
    dataset = dataset.assign_coords(
        time=("time", time, {"axis": "T", "bounds": "time_bounds"}),
        lat=("lat", lat, {"units": "degrees_north", "bounds": "lat_bounds"}),
        height=((), 2.0, {"units": "m"}),
        member=("time", np.arange(len(time)) % 3),
        area=(("lat", "lon"), random.random((6, 7))),
        zone=("lat", np.array([*"abcde", "Skåne"], object)),
        column=("lon", [f"column {n}" for n in range(7)]),
    ).assign(
        rain=(dataset["t2m"].dims, rain, about_rain),
        lat_bounds=(("lat", "side"), np.add.outer(lat, [1.25, -1.25])),
        time_bounds=(("time", "side"), np.stack([time, time.shift(1, "12h")], axis=1)),
        crs=((), 0, {"grid_mapping_name": "latitude_longitude"}),
    )
    dataset["time"].encoding = {"units": "hours since 2000-01-01"}
    dataset["t2m"].encoding = {"chunks": (50, 6, 7)}
    dataset["rain"].encoding = {"chunks": (31, 4, 7), **PACKING}
    return dataset.assign_attrs(history="made up")


def write_cf_archive(path: Path, zarr_format=3, **dates) -> Path:
    with warnings.catch_warnings(action="ignore"):  # Zarr warns of types outside its specification.
        cf_dataset(**dates).to_zarr(path, zarr_format=zarr_format)
    return path
