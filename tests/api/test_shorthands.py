"""xarray's methods that are written in terms of others: the same code runs on both libraries."""

import datetime

import numpy as np
import pytest
import xarray as xr

import gridshift
from support.data.winds import assert_like_xarray

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def libraries(tmp_path_factory):
    """The names that code sees in xarray, and in Gridshift."""
    random, path = np.random.default_rng(0), tmp_path_factory.mktemp("shorthands") / "ds"
    time = xr.date_range("2019-12-20", periods=50, freq="12h")
    labels = {"time": time, "lat": [50.0, 35, 30, -10], "lon": np.arange(6) * 60}
    values = random.integers(-99, 99, (50, 4, 6)) / 16
    values[random.random(values.shape) < 0.05] = np.nan
    t = xr.DataArray(values, labels, attrs={"units": "K"})
    held = xr.Dataset({"t": t, "single": t.astype("f4"), "area": t.count("time") % 3})
    held.chunk(time=7, lon=4).to_zarr(path, write_empty_chunks=True)
    shared = {"np": np, "xr": xr, "datetime": datetime, "cos": np.cos(np.deg2rad(held.lat))}
    return shared | {"ds": held, "lib": xr}, shared | {
        "ds": gridshift.source(path),
        "lib": gridshift,
    }


@pytest.mark.parametrize(
    "code",
    [
        "(ds.t > 6).any('time').pipe(np.logical_xor, ds.t.all('time'))",
        "(ds.t > -5).resample(time='2D').all() & (ds.t > 5).resample(time='2D').any()",
        "ds.t.where(ds.area.isin([0, 2])).round(1)",
        "(ds.t * 9).round(-1)",
        "ds.drop_vars('single').rename(t='tas').drop_sel(lat=[35]).drop_isel(lon=[0, 3])",
        "ds.t.sel(time=datetime.time(12), lat=[30]).squeeze()",
        "ds.roll(lon=2, roll_coords=True).roll(lat=-1)",
        "ds.t - ds.t.shift(time=2, lon=-1)",
        "ds.t.shift(time=-99, fill_value=3)",
        "ds.t.dot(cos)",
        "ds.t.where(ds.area > 0).groupby('time.month').max().idxmax('month').rename('t') - 1",
        "ds.t.where(ds.t > 5).idxmin('lon').clip(60, 180).max('lat').rename('t')",
        "ds[['t', 'single']].fillna(ds[['t']].max('time'))",
        "ds.t.assign_coords(lon=lambda old: old.lon + 1, lat=lambda old: old.lat + old.lon.max())",
        "(c := ds.t.groupby('time.month').max()) * (ds.t.groupby('time.month') - c)",
        "(c := ds.t.groupby('time.month').max()).isel(month=0) * (ds.t.groupby('time.month') - c)",
        "(ds.t > 3).dot(ds.t.shift(time=1) > 3, dim='time') * 1.0",
        "ds.assign(t=lambda old: old.t - old.single * 2, single=lambda old: old.t + old.single)",
        "ds.t.differentiate('lon') - ds.t.differentiate('lat')",
        "ds.t.weighted(cos).std(['lat', 'lon']) + ds.t.weighted(ds.area).var('lon')",
        "ds.t - lib.polyval(ds.time, ds.t.polyfit('time', 1).polyfit_coefficients)",
        "ds.t.groupby('time.year').max() * xr.DataArray([2, 3], {'year': [2019, 2020]})",
        "ds.t.groupby('time.year').max().assign_coords(year=[1, 2])",
        "ds.t.groupby('time.year').max().isel(year=xr.DataArray([1, 0, 1], dims='n'))",
        "ds.t.groupby('time.year').max().weighted(xr.DataArray([2, 3], dims='year')).mean('year')",
    ],
)
def test_the_answer_is_xarrays(libraries, cluster, tmp_path, code):
    theirs, ours = (eval(code, dict(names)) for names in libraries)
    result = ours.to_zarr(tmp_path / "out", cluster=cluster.location).load()
    assert_like_xarray(result, theirs, atol=1e-9)


@pytest.mark.parametrize(
    ("dtype", "mask"), [("i2", {"valid_min": 0}), ("i8", {"missing_value": -9})]
)
def test_arithmetic_keeps_integers_missing(cluster, tmp_path, dtype, mask):
    values = np.array([[-9, 1, 2], [-9, -9, 5], [-9, 7, 3]], dtype)
    held = xr.DataArray(values, {"time": xr.date_range("2019", periods=3), "x": [0, 1, 2]})
    held.assign_attrs(mask).to_dataset(name="n").to_netcdf(tmp_path / "in.nc")
    ours, theirs = (
        gridshift.source(tmp_path / "in.nc", valid_range="apply").n,
        held.where(held >= 0),
    )
    for code in ("n + 1", "n.diff('time')", "n.max('time') + 1"):
        expected = eval(code, {"n": theirs})
        np.testing.assert_array_equal(
            eval(code, {"n": ours}).compute(cluster=cluster.location), expected
        )


def test_computed_extremes_have_their_inputs_type(libraries, cluster):
    code = "ds[['t', 'single']].resample(time='D').max()"
    theirs, ours = (eval(code, dict(names)) for names in libraries)
    for found in (ours, ours.compute(cluster=cluster.location)):
        assert (found.single.dtype, found.t.dtype) == ("f4", "f8")
    xr.testing.assert_equal(found, theirs)


def test_long_series_have_few_tiles():
    t2m = gridshift.source("synth://?years=1980..2024&grid=721x1440").t2m
    series = t2m.isel(lat=5, lon=5).plan()
    assert series.tiles == 1
    assert series.result_files == series.sub_shuffles <= 46  # One commit for each year.
    five_days = t2m.resample(time="D").sum().rolling(time=5).sum()
    periods, days = five_days.resample(time="YS").max().plan(), five_days.plan()
    assert len(periods.stages) == len(days.stages)
    assert periods.tiles <= days.tiles
    shapes = (plan.stages[-1]["shuffle"]["tile"] for plan in (periods, days))
    assert np.greater_equal(*shapes).all()


@pytest.mark.parametrize("dtype", ["u1", "i1"])
def test_a_slope_need_not_fit_the_type_of_its_integers(dtype):
    x = xr.DataArray(np.array([127, 0, 100, -100]).astype(dtype), {"x": [0, 1, 2, 3]})
    xr.testing.assert_equal(gridshift.source(x).differentiate("x").compute(), x.differentiate("x"))


def test_rounded_booleans_have_numpys_precision():
    x = xr.DataArray([1.0, -1.0], dims="x")
    found = ((gridshift.source(x) > 0).round() // 0.1).compute()
    np.testing.assert_array_equal(found, (x > 0).round() // 0.1)
