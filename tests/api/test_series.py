"""Functions of whole series, against xarray, or pandas where xarray needs an optional library."""

import json
import math

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from support import gridshift as command
from support.data.oracle import filled

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    random, dims = np.random.default_rng(5), ("time", "lat", "lon")
    values = np.where(random.random((90, 5, 7)) < 0.4, np.nan, random.integers(0, 99, (90, 5, 7)))
    packing = {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1, "chunks": (7, 5, 4)}
    dataset = xr.Dataset(
        {"x": (dims, values, {"units": "K"}, packing), "huge": ("time", np.full(90, 2**53 + 1))},
        {"time": pd.date_range("2019-01-01", periods=90)},
    )
    noise = random.normal(size=values.shape) * 10.0 ** random.integers(-3, 4, values.shape)
    noise[np.isnan(values)], noise[:, 0, 0], noise[[20, 30, 32], 1, 1] = np.nan, np.nan, np.inf
    noise[32, 1, 1] = -np.inf
    for name, array in {
        "double": noise,
        "single": noise.astype("f4"),
        "short": random.integers(-(2**15), 2**15, values.shape, "i2"),
        "byte": random.integers(0, 2**8, values.shape, "u1"),
    }.items():
        dataset[name] = (dims, array, {"units": "mm"}, {"chunks": (7, 3, 4)})
    dataset.to_zarr(path := tmp_path_factory.mktemp("series") / "in", zarr_format=2)
    return path


@pytest.mark.parametrize(
    "build",
    [
        lambda x, fill: fill(x, "ffill", "time"),
        lambda x, fill: fill(x.chunk(time=10, lat=2, lon=3), "bfill", "lat"),
        lambda x, fill: fill(x, "ffill", "time").isel(time=slice(40, 50), lon=slice(2, 5)),
        lambda x, fill: fill(x, "ffill", "time") - fill(x, "bfill", "time"),
        lambda x, fill: fill(x, "bfill", "time").resample(time="MS").min(),
        lambda x, fill: fill(x.where(x > 95).resample(time="MS").max(), "ffill", "time"),
    ],
)
def test_gaps_are_filled_as_pandas_fills_them(build, archive, cluster, tmp_path):
    def lazily(array, function, dim):
        return getattr(array, function)(dim)

    ours = build(gridshift.source(archive).x, lazily)
    result = ours.to_zarr(tmp_path / "out", cluster=cluster.location).x
    xr.testing.assert_equal(result, build(xr.open_zarr(archive, chunks=None).x, filled))


def test_integers_that_could_be_rounded_fail_the_job(archive, cluster, tmp_path):
    filled = gridshift.source(archive).huge.ffill("time")
    with pytest.raises(gridshift.JobFailed, match="integer"):
        filled.to_zarr(tmp_path / "out", cluster=cluster.location)


def both(build, source, cluster, dest):
    """What Gridshift and xarray make of `build`, which takes a Dataset and gives a DataArray."""
    ours = build(gridshift.source(source)).rename("result")
    theirs = build(xr.open_zarr(source, chunks=None))
    return ours.to_zarr(dest, cluster=cluster.location).result.load(), theirs.rename("result")


@pytest.mark.parametrize(
    "build",
    [
        lambda ds: ds.x.cumsum("time"),
        lambda ds: ds.double.cumsum("time"),
        lambda ds: ds.short.cumsum("time"),
        lambda ds: ds.byte.cumsum("time"),
        lambda ds: (ds.x > 50).cumsum("time"),
        # Dask adds chunk by chunk, so this one needs values whose sums are exact in any order.
        lambda ds: ds.x.chunk(time=11, lat=2, lon=3).cumsum("lat"),
        lambda ds: ds.double.cumsum("time").isel(time=slice(40, 50), lon=slice(2, 5)),
        lambda ds: ds.double.isel(time=slice(40, 50)).cumsum("time"),
        lambda ds: ds.x.resample(time="ME").sum().cumsum("time"),
        lambda ds: ds.x.resample(time="MS").count().cumsum("time"),
        lambda ds: ds.short.resample(time="MS").max().cumsum("time"),
        lambda ds: ds.short.cumsum("time").cumsum("lon") - ds.byte,
    ],
)
def test_cumulative_sums_have_xarrays_bits_types_and_labels(build, archive, cluster, tmp_path):
    ours, theirs = both(build, archive, cluster, tmp_path / "out")
    xr.testing.assert_equal(ours, theirs)
    assert ours.dtype == theirs.dtype


def test_float32_is_accumulated_in_float64_on_any_nodes_and_tiles(archive, tmp_path):
    expected = xr.open_zarr(archive, chunks=None).single.astype("f8").cumsum("time")
    for nodes, length in [(1, 7), (3, 2)]:
        sums = gridshift.source(archive).single.chunk(lat=length, lon=length).cumsum("time")
        result = sums.to_zarr(tmp_path / f"on{nodes}", nodes=nodes).single
        xr.testing.assert_identical(result, expected)


def test_a_sum_of_integers_that_would_be_rounded_fails(archive, cluster, tmp_path):
    large = (gridshift.source(archive).x > -1).cumsum("time") * 2**46
    with pytest.raises(gridshift.JobFailed, match=r"2\^53"):
        large.cumsum("time").to_zarr(tmp_path / "out", cluster=cluster.location)


@pytest.mark.parametrize("reduction", ["sum", "mean", "min", "max"])
def test_rolling_windows_are_xarrays(reduction, archive, cluster, tmp_path):
    windows = [
        {"time": 1},
        {"time": 3},
        {"time": 4, "center": True, "min_periods": 2},
        {"time": 7, "center": True, "min_periods": 1},
        {"time": 2, "min_periods": 3},
        {"time": 200, "center": True, "min_periods": 1},
        {"lon": 3, "min_periods": 1},
    ]

    def rolled(ds):
        return {
            f"{name}{number}": getattr(ds[name].rolling(**window), reduction)()
            for name in ["x", "double", "short"]
            for number, window in enumerate(windows)
        }

    lazy = gridshift.Dataset(rolled(gridshift.source(archive).chunk(lat=2, lon=3)))
    result = lazy.to_zarr(tmp_path / "out", cluster=cluster.location)
    for name, expected in rolled(xr.open_zarr(archive, chunks=None)).items():
        tolerance = 1e-10 if name.startswith("double") and reduction in ("sum", "mean") else 0
        xr.testing.assert_allclose(result[name], expected, rtol=0, atol=tolerance)
        assert result[name].attrs["units"] == expected.attrs["units"]


@pytest.mark.parametrize(
    "build",
    [
        lambda ds: ds.x.resample(time="D").sum().rolling(time=5).sum().resample(time="YS").max(),
        lambda ds: ds.x.resample(time="ME").max().rolling(time=2).mean(),
        lambda ds: ds.x.rolling(time=9, center=True, min_periods=1).max().isel(time=slice(40, 50)),
        lambda ds: ds.x.isel(time=slice(40, 50)).rolling(time=3, min_periods=1).sum(),
        lambda ds: ds.x - ds.x.rolling(time=5, center=True, min_periods=1).mean(),
        lambda ds: ((ds.x > 30).rolling(time=3).sum() == 3).resample(time="MS").sum(),
        lambda ds: ds.rolling(lat=2, min_periods=1).min().x.cumsum("time"),
    ],
)
def test_rolling_windows_in_chains(build, archive, cluster, tmp_path):
    xr.testing.assert_equal(*both(build, archive, cluster, tmp_path / "out"))


@pytest.mark.parametrize("tile", [None, 7, 300])
@pytest.mark.parametrize(
    "build",
    [
        lambda x: x.rolling(time=6, center=True, min_periods=2).sum(),
        lambda x: (x.rolling(time=9).max() - x.rolling(time=4, center=True).min()) * 2,
        lambda x: x.rolling(time=5).sum().resample(time="MS").max(),
        lambda x: x.rolling(time=5, center=True).max().resample(time="7D", closed="right").min(),
        lambda x: x.rolling(time=30, min_periods=1).sum() - x.cumsum("time"),
        lambda x: x - x.rolling(time=3, center=True).max(),
    ],
)
def test_windows_reach_into_other_tiles_and_sub_shuffles(build, tile, cluster, tmp_path):
    times = pd.date_range("2019-01-01 06:00", periods=4000, freq="6h")
    times = times[(times < "2019-05-03") | (times > "2019-09-20")]
    values = np.random.default_rng(8).integers(0, 99, (len(times), 3)).astype("f4")
    source = xr.Dataset({"x": (("time", "lon"), np.where(values < 9, np.nan, values))})
    source.assign_coords(time=times).to_zarr(tmp_path / "in", encoding={"x": {"chunks": (5, 2)}})
    x = gridshift.source(tmp_path / "in").x
    lazy = build(x if tile is None else x.chunk(time=tile))
    result = lazy.to_zarr(tmp_path / "out", cluster=cluster.location)
    xr.testing.assert_equal(result.x, build(xr.open_zarr(tmp_path / "in", chunks=None).x))


def test_a_series_is_written_beside_its_periods(cluster, tmp_path):
    times = pd.date_range("2019-01-01", periods=3000, freq="D")
    values = np.random.default_rng(9).integers(0, 99, (len(times), 3)).astype("f4")
    source = xr.Dataset({"x": (("time", "lon"), values)}, {"time": times})
    source.to_zarr(tmp_path / "in", encoding={"x": {"chunks": (5, 2)}})
    rolled = {"op": "series", "input": 0, "dim": "time"}
    window = {"reduction": "sum", "window": 5, "center": True, "min_periods": 5}
    maxima = {"op": "aggregate", "inputs": [1], "functions": [{"name": "max"}]}
    outputs = [{"input": at + 1, "group": name} for at, name in enumerate(["days", "MS", "YS"])]
    operators = [
        {"op": "scan", "variables": ["x"]},
        rolled | {"function": {"rolling": window}},
        maxima | {"grouping": {"period": "month"}},
        maxima | {"grouping": {"period": "year"}},
        {"op": "write", "outputs": outputs},
    ]
    (tmp_path / "plan").write_text(json.dumps({"version": 3, "operators": operators}))
    where = [tmp_path / "in", tmp_path / "out", "--cluster", cluster.location]
    command("run", *where, "--plan", tmp_path / "plan")
    days = source.x.rolling(time=5, center=True).sum()
    xr.testing.assert_equal(xr.open_zarr(tmp_path / "out", group="days").x, days)
    for period in ("MS", "YS"):
        found = xr.open_zarr(tmp_path / "out", group=period).x
        xr.testing.assert_equal(found, days.resample(time=period).max())


def test_a_rolling_mean_of_decades_of_hours_fits_a_small_node():
    t2m = gridshift.source("synth://?years=1980..2024&grid=721x1440").t2m
    assert t2m.rolling(time=24).mean().plan().least_memory_bytes < 256 << 20


def test_the_wettest_five_days_of_each_year_of_hours(cluster, tmp_path):
    hours = pd.date_range("2019-12-01", "2020-02-01", freq="h")
    hours = hours[(hours < "2020-01-10") | (hours >= "2020-01-12")]
    rain = np.random.default_rng(7).exponential(size=(len(hours), 3)).astype("f4")
    source = xr.Dataset({"rain": (("time", "lon"), rain)}, {"time": hours})
    source.to_zarr(tmp_path / "in", encoding={"rain": {"chunks": (100, 2)}})

    def build(ds):
        return ds.rain.resample(time="D").sum().rolling(time=5).sum().resample(time="YS").max()

    xr.testing.assert_allclose(*both(build, tmp_path / "in", cluster, tmp_path / "out"), rtol=1e-6)


def test_rolling_sums_are_exact_on_any_nodes_and_tiles(tmp_path):
    random = np.random.default_rng(6)
    values = random.normal(size=(60, 4)) * 10.0 ** random.integers(-60, 60, (60, 4))
    values[1::3] = -values[::3]
    xr.Dataset({"x": (("time", "lon"), values)}).to_zarr(tmp_path / "in")
    expected = [[math.fsum(x[max(end - 5, 0) : end]) for x in values.T] for end in range(1, 61)]
    for nodes, length in [(1, 4), (3, 1)]:
        x = gridshift.source(tmp_path / "in").x.chunk(lon=length)
        result = (
            x.rolling(time=5, min_periods=1).sum().to_zarr(tmp_path / f"on{nodes}", nodes=nodes)
        )
        assert result.x.values.tolist() == expected


def test_the_engine_refuses_an_empty_window(archive):
    rolling = {"reduction": "sum", "window": 0, "center": False, "min_periods": 1}
    with pytest.raises(gridshift.RequestRefused, match="at least 1"):
        gridshift.source(archive).x._along("time", {"rolling": rolling}).plan()


def test_a_scalar_coordinate_is_no_series(archive):
    with pytest.raises(gridshift.RequestRefused, match="no dimension `time`"):
        gridshift.source(archive).x.isel(time=3).rolling(time=2).sum().plan()
