"""Small data sets with all that real files have beside their values."""

import numpy as np
import xarray as xr

from support.data.archives import weather


def regional_model(days=8) -> xr.Dataset:
    """Daily output on a rotated grid, with all that such files have beside their values."""
    data = weather(days, (3, 4), calendar="noleap").rename(lat="rlat", lon="rlon")
    edges, grid = (
        xr.date_range("2019", periods=days + 1, calendar="noleap").values,
        ("rlat", "rlon"),
    )
    data["time_bnds"] = ("time", "bnds"), np.stack([edges[:-1], edges[1:]], 1)
    data.time.attrs["bounds"], data.time.encoding["units"] = "time_bnds", "days since 1950-01-01"
    data.coords["lat"] = grid, np.ones((3, 4), "f4"), {"bounds": "lat_vertices"}
    data.coords["height"], data.coords["expver"] = 2.0, ("time", ["0001"] * days)
    data["lat_vertices"], data["area"] = (
        ((*grid, "nv"), np.ones((3, 4, 4))),
        (grid, np.ones((3, 4))),
    )
    data["rotated_pole"] = (), np.array(b"", "S1"), {"grid_north_pole_latitude": np.float32(42.3)}
    data["warm"] = data.t2m.dims, data.t2m.values > 280
    data["packed"] = data.t2m.assign_attrs(valid_range=np.float32([150.1, 400]))
    data.packed.encoding = {
        "dtype": "i2",
        "scale_factor": 0.01,
        "add_offset": 280,
        "_FillValue": -1,
    }
    links = {"grid_mapping": "rotated_pole", "cell_measures": "area: area"}
    data.t2m.attrs.update(links, bias=np.float32("nan"), tags=["a", "b"], empty="")
    return data


def station_network(days: int) -> xr.Dataset:
    """CF's time series at named stations, with time as their last axis."""
    t2m = weather(days, (3, 1)).t2m.isel(lon=0, drop=True).drop_vars("lat").rename(lat="station").T
    flags = (t2m > 285).astype("i1").drop_attrs().assign_attrs(flag_meanings="good suspect")
    places = {
        "station": ("station", np.array(["Abisko", "Kiruna", "Luleå"], object)),
        "lat": ("station", [68.4, 67.9, 65.6], {"units": "degrees_north"}),
        "altitude": ("station", [388, 530, 6], {"units": "m", "positive": "up"}),
    }
    return xr.Dataset({"t2m": t2m, "quality": flags}, places, {"featureType": "timeSeries"})
