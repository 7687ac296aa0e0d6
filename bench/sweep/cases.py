"""The requests. Each is a function of a data set, which is Gridshift's or xarray's."""

from collections.abc import Callable
from dataclasses import dataclass
from types import ModuleType
from typing import Any

import dask.array
import numpy as np
import scipy.sparse
import xarray as xr

import gridshift
from bench.speed import dask_p2p

Request = Callable[[Any], Any]


@dataclass(frozen=True)
class Case:
    archive: str
    request: Request
    flags: str = ""
    """The same request for `gridshift run`."""
    output: str = "memory"
    """Or `zarr`, or `nc`."""
    tuned: Request | None = None
    """What Dask runs, if that is far faster than the request as it is typed."""
    cdo: str = ""
    tolerance: float = 2e-3
    """The largest difference from the peer, which sums in float32."""


def library(array: Any) -> ModuleType:
    return xr if isinstance(array, xr.Dataset | xr.DataArray) else gridshift


def monthly_mean(ds: Any) -> Any:
    return ds.t2m.resample(time="MS").mean()


def p90(ds: Any) -> Any:
    return ds.t2m.quantile(0.9, "time")


def as_series(t2m: xr.DataArray) -> xr.DataArray:
    return t2m if len(t2m.chunksizes["time"]) == 1 else t2m.chunk(time=-1, lat=20, lon=80)


def on_series(t2m: xr.DataArray, kernel: Callable[[np.ndarray], np.ndarray]) -> xr.DataArray:
    """Reduces time, which is the first axis of what `kernel` gets."""
    reduced = as_series(t2m).data.map_blocks(kernel, drop_axis=0, meta=np.empty((0, 0)))
    return t2m.isel(time=0, drop=True).copy(data=reduced)


def sorted_p90(ds: xr.Dataset) -> xr.DataArray:
    return on_series(ds.t2m, lambda tile: dask_p2p.quantile(tile, 0.9)[0])


def coldest_week(values: np.ndarray, axis: int = 0) -> np.ndarray:
    return np.partition(values, 168, axis).take(range(168), axis).mean(axis, "f8")


def anomalies(ds: Any) -> Any:
    months = ds.t2m.groupby("time.month")
    return (months - months.mean()).astype("f4")


def anomalies_by_blocks(ds: xr.Dataset) -> xr.DataArray:
    """The means are computed first, and each task subtracts them."""
    means = ds.t2m.groupby("time.month").mean().values
    months = ds.time.dt.month.chunk(time=ds.chunksizes["time"]).data[:, None, None]
    subtract = lambda block, months: block - means[months[:, 0, 0] - 1]  # noqa: E731
    return ds.t2m.copy(data=ds.t2m.data.map_blocks(subtract, months, dtype="f4"))


def area_mean(ds: Any) -> Any:
    return ds.t2m.weighted(np.cos(np.deg2rad(ds.lat))).mean(["lat", "lon"])


def trend(ds: Any) -> Any:
    slope = ds.t2m.polyfit("time", 1)["polyfit_coefficients"].sel(degree=1, drop=True)
    return slope * 365 * 86400e9


def trend_by_covariance(ds: xr.Dataset) -> xr.DataArray:
    years = (ds.time - ds.time[0]) / np.timedelta64(365, "D")
    return xr.cov(ds.t2m, years, "time", ddof=0) / years.var()


def xclim_tx90p(ds: xr.Dataset) -> xr.DataArray:
    """xclim is faster on blocks that are whole in time than on Dask arrays."""

    def count(tmax: xr.DataArray) -> xr.DataArray:
        from xclim.core.calendar import percentile_doy, resample_doy

        limit = percentile_doy(tmax, per=90).squeeze("percentiles", drop=True)
        is_warm = tmax > resample_doy(limit, tmax)
        return is_warm.resample(time="YS").reduce(np.sum).transpose(*tmax.dims)

    series = as_series(ds.t2m)
    years = series.isel(time=(ds.time.dt.dayofyear == 1).values).astype(int)
    return series.map_blocks(count, template=years)


def wind_p98(ds: Any) -> Any:
    return np.hypot(ds.u, ds.v).resample(time="D").max().quantile(0.98, "time")


def sorted_wind_p98(ds: xr.Dataset) -> xr.DataArray:
    maxima = np.hypot(ds.u, ds.v).resample(time="D").max()
    return on_series(maxima, lambda tile: dask_p2p.quantile(tile, 0.98)[0])


def ensemble_mean(ds: Any) -> Any:
    return library(ds).concat([ds.u, ds.v], "member").mean(["member", "time"])


def stations(ds: Any) -> Any:
    places = np.random.default_rng(0).uniform((-80, 0), (80, 350), (300, 2))
    lat, lon = (xr.DataArray(own, dims="station") for own in places.T)
    return ds.t2m.sel(lat=lat, lon=lon, method="nearest")


def vapour_pressure(ds: Any) -> Any:
    return (6.112 * np.exp(17.67 * (ds.t2m - 273.15) / (ds.t2m - 29.65))).max("time")


def coarse_grid(ds: Any) -> xr.Dataset:
    return xr.Dataset(coords={dim: ds[dim].values.reshape(-1, 4).mean(1) for dim in ("lat", "lon")})


def apply_weights(ds: xr.Dataset, labels: np.ndarray) -> dask.array.Array:
    """The mean by area of the cells that have each label, as a sparse product like xESMF's."""
    labels, areas = labels.ravel(), np.cos(np.deg2rad(ds.lat.values)).repeat(ds.lon.size)
    weights = areas / np.bincount(labels, areas)[labels]
    matrix = scipy.sparse.csr_array((weights, (labels, np.arange(labels.size))))
    maps = ds.t2m.data.reshape(ds.time.size, -1)
    product = lambda block: np.stack([matrix @ row for row in block])  # noqa: E731
    return maps.map_blocks(
        product, chunks=(maps.chunks[0], matrix.shape[:1]), meta=np.empty((0, 0))
    )


def regridded_by_weights(ds: xr.Dataset) -> xr.DataArray:
    target = coarse_grid(ds)
    cells = np.arange(target.lat.size * target.lon.size).reshape(target.lat.size, -1)
    values = apply_weights(ds, cells.repeat(4, 0).repeat(4, 1)).astype("f4")
    return xr.DataArray(values.reshape(-1, *cells.shape), [ds.time, target.lat, target.lon])


def region_labels(ds: Any) -> xr.DataArray:
    return ((ds.lat + 90) // 30 * 8 + ds.lon // 45).astype(int).rename("region")


def regions_by_weights(ds: xr.Dataset) -> xr.DataArray:
    return xr.DataArray(apply_weights(ds, region_labels(ds).values), dims=["time", "region"])


COARSE = {"lat": np.linspace(80, -80, 41), "lon": np.linspace(4, 356, 89)}
BY_MONTH, P90 = "--by month --reduce mean", "--reduce quantile:0.9"
CASES = {
    "small": Case("small.nc", lambda ds: ds.t2m.mean("time")),
    "point": Case("maps", lambda ds: ds.t2m.sel(lat=48.2, lon=16.4, method="nearest")),
    "stations": Case("maps", stations),
    "load": Case("maps", lambda ds: ds.t2m),
    "power": Case("maps", lambda ds: (ds.t2m**0.286).mean("time")),
    "exp": Case("maps", vapour_pressure),
    "mean": Case("maps", lambda ds: ds.t2m.mean("time"), "--reduce mean"),
    "std": Case("maps", lambda ds: ds.t2m.std("time")),
    "p90": Case("maps", p90, P90, tuned=sorted_p90),
    "idxmax": Case("maps", lambda ds: ds.t2m.idxmax("time")),
    "day_max": Case("maps", lambda ds: ds.t2m.resample(time="D").max(), "--by day --reduce max"),
    "day_std": Case("maps", lambda ds: ds.t2m.resample(time="D").std()),
    "day_median": Case(
        "maps",
        lambda ds: ds.t2m.resample(time="D").median(),
        tuned=lambda ds: ds.t2m.coarsen(time=24).reduce(np.median),
    ),
    "3h_mean": Case("maps", lambda ds: ds.t2m.resample(time="3h").mean(), output="zarr"),
    "diurnal": Case("maps", lambda ds: ds.t2m.groupby("time.hour").mean()),
    "zonal": Case("maps", lambda ds: ds.t2m.mean("lon"), "--over lon --reduce mean"),
    "area_mean": Case("maps", area_mean),
    "frost": Case("maps", lambda ds: (ds.t2m < 273.15).sum("time")),
    "coarsen": Case("maps", lambda ds: ds.t2m.coarsen(lat=4, lon=4).mean(), output="zarr"),
    "celsius": Case("maps", lambda ds: ds.t2m - 273.15, output="zarr"),
    "to_netcdf": Case("maps", lambda ds: ds.t2m - 273.15, output="nc"),
    "diff": Case("maps", lambda ds: ds.t2m.diff("time"), output="zarr"),
    "rolling": Case("maps", lambda ds: ds.t2m.rolling(time=48).mean(), "", "zarr", tolerance=0.02),
    "rolling_std": Case("maps", lambda ds: ds.t2m[:1500].rolling(time=31).std(), tolerance=0.02),
    "rolling_max": Case("maps", lambda ds: ds.t2m.rolling(time=24).max().min("time")),
    "smoothing": Case("maps", lambda ds: ds.t2m[:1500].rolling(lat=3, lon=3).mean()),
    "daily_last": Case("maps", lambda ds: ds.t2m.resample(time="D").last()),
    "anomalies": Case("maps", anomalies, output="zarr", tuned=anomalies_by_blocks),
    "trend": Case("maps", trend, tuned=trend_by_covariance),
    "function": Case(
        "maps",
        lambda ds: ds.t2m.reduce(gridshift.function(coldest_week, per_cell=True), "time"),
        tuned=lambda ds: on_series(ds.t2m, coldest_week),
    ),
    "rechunk": Case(
        "maps",
        lambda ds: ds.t2m.chunk(time=-1, lat=20, lon=40),
        "--chunks time=all,lat=20,lon=40",
        "zarr",
    ),
    "interp": Case("maps", lambda ds: ds.t2m.interp(COARSE), output="zarr"),
    "regrid": Case(
        "maps", lambda ds: ds.t2m.regrid(coarse_grid(ds)), "", "zarr", regridded_by_weights
    ),
    "regions": Case(
        "maps",
        lambda ds: ds.t2m.regions(region_labels(ds), weights=np.cos(np.deg2rad(ds.lat))).mean(),
        tuned=regions_by_weights,
    ),
    "wind_p98": Case("wind", wind_p98, tuned=sorted_wind_p98),
    "corr": Case("wind", lambda ds: library(ds).corr(ds.u, ds.v, "time")),
    "concat": Case("wind", ensemble_mean),
    "tx90p": Case(
        "days",
        lambda ds: gridshift.climate.tx90p(ds.t2m, base=slice("2001", "2020")),
        tuned=xclim_tx90p,
        tolerance=3,  # Days that equal their percentile: see docs/climate.md.
    ),
    "day_of_year": Case("days", lambda ds: ds.t2m.groupby("time.dayofyear").mean()),
    "lev_month": Case("levels", monthly_mean),
    "lev_mean": Case("levels", lambda ds: ds.t2m.mean("level"), output="zarr"),
    "ser_p90": Case("series", p90, P90, tuned=sorted_p90),
    "ser_daily": Case("series", lambda ds: ds.t2m.resample(time="D").mean()),
    "ser_area": Case("series", area_mean),
    "ser_cumsum": Case("series", lambda ds: (ds.t2m > 290).cumsum("time"), output="zarr"),
    "ser_to_maps": Case("series", lambda ds: ds.t2m.chunk(time=24, lat=-1, lon=-1), output="zarr"),
    "shards": Case("shards", monthly_mean, BY_MONTH),
    "packed": Case("packed", monthly_mean),
    "tiny": Case("tiny", monthly_mean, BY_MONTH),
    "netcdf": Case("netcdf", monthly_mean, BY_MONTH, cdo="monmean"),
    "s3_month": Case("s3", monthly_mean, BY_MONTH),
    "s3_p90": Case("s3", p90, tuned=sorted_p90),
}

GROWTH = {"month": BY_MONTH, "median": "--reduce median", "zonal": "--over lon --reduce mean"}
"""Requests that also run on ten times the input."""
