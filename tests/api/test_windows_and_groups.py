"""Rolling statistics, filled gaps, bins, and the ends and running sums of groups."""

import statistics

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from support.data.archives import synthetic
from support.data.both import Both

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def both(tmp_path_factory, cluster):
    random, dims, shape = np.random.default_rng(8), ("time", "lat", "lon"), (120, 7, 9)
    x = np.where(random.random(shape) < 0.3, np.nan, random.normal(280, 5, shape))
    wild = random.normal(size=120) * 10.0 ** random.integers(-60, 60, 120)
    variables = {
        "x": (dims, x, {"units": "K"}, {"chunks": (11, 4, 9)}),
        "y": (dims, x + random.normal(size=shape), {}, {"chunks": (120, 2, 3)}),
        "wide": (dims, random.integers(2**60, 2**61, shape)),
        "level": ("time", 1e9 + random.normal(size=120) * 1e-3),
        "wild": ("time", wild),
    }
    labels = {"time": pd.date_range("2019-11-01", periods=120), "lon": np.arange(9) * 40.0}
    archive = xr.Dataset(variables, labels | {"lat": [-80.0, -50, -5, 0, 10, 45, 85]})
    return Both(tmp_path_factory.mktemp("windows"), cluster, ds=archive)


@pytest.mark.parametrize(
    "code",
    [
        "ds.x.rolling(time=7, center=True, min_periods=3).std()",
        "ds.x.rolling(time=4, min_periods=1).var(ddof=1)",
        "ds.x.rolling(time=6, min_periods=2).median()",
        "ds.x.rolling(lon=3, min_periods=2).count()",
        "ds.x.rolling(time=9).construct('w').quantile(0.9, 'w', method='hazen')",
        "ds.x.rolling(lat=3, lon=4, center=True, min_periods=5).mean()",
        "ds.x.rolling(time=5, lat=2, lon=3, min_periods=1).median().isel(lat=[1, 5], lon=4)",
        "ds.x.rolling(time=3, lon=2, min_periods=1).std().resample(time='MS').max()",
        "ds[['x', 'level']].rolling(time=2, lat=3).sum()",
        "ds.x.interpolate_na('time')",
        "ds.x.interpolate_na('lat', limit=1)",
        "ds.x.isel(time=[0, 1, 5, 6, 7, 30, 31]).interpolate_na('time')",
        "ds.x.resample(time='MS').first()",
        "ds.x.groupby('time.day').last()",
        "ds.x.groupby('time.year').cumsum()",
        "ds.x.groupby('time.day').cumsum().isel(time=slice(50, 70))",
        "(ds.x > 280).resample(time='7D', closed='right').cumsum()",
        "ds[['x', 'level']].coarsen(lon=3).all()",
        "ds.x.argmax('time')",
        "ds.level.argmin()",
        "ds.x.groupby_bins('lat', [-90, -30, -20, 30, 60]).mean()",
        "ds.x.groupby_bins('lat', 3, labels=['south', 'tropics', 'north']).max().mean('lon')",
        "ds.x.groupby_bins(ds.y.max('time'), [0, 291, 293, 400]).count()",
        "lib.corr(ds.x, ds.y, ['lat', 'lon'], weights=np.cos(np.deg2rad(ds.lat)))",
        "lib.cov(ds.x, ds.y, 'lat', weights=np.cos(np.deg2rad(ds.lat)), ddof=0) + 1",
    ],
)
def test_the_answer_is_xarrays(both, code):
    both.assert_same(code)


@pytest.mark.parametrize(
    "code",
    [
        "rolling(time=5, lat=3, lon=2, center=True, min_periods=1).std()",
        "interpolate_na('time', max_gap='3D')",
        "ffill('time', 2)",
        "bfill('lon', 1)",
    ],
)
def test_any_tiles_give_the_same_bits(both, code):
    whole, cut = (both.ours(f"ds.x.chunk({length}).{code}") for length in (-1, 3))
    xr.testing.assert_identical(cut, whole)


def test_only_short_gaps_and_their_ends_are_filled(both):
    series = both.eager["ds"].x[:, 2, 3].to_series()
    ours = "ds.x[:, 2, 3]"
    np.testing.assert_array_equal(both.ours(f"{ours}.ffill('time', 1)"), series.ffill(limit=1))
    np.testing.assert_array_equal(both.ours(f"{ours}.bfill('time', 2)"), series.bfill(limit=2))
    is_alone = series.shift().notna() & series.shift(-1).notna()
    expected = series.mask(is_alone, series.interpolate())
    np.testing.assert_allclose(both.ours(f"{ours}.interpolate_na('time', max_gap='2D')"), expected)


@pytest.mark.parametrize("name", ["level", "wild"])
def test_a_rolling_variance_is_exact_whatever_has_passed_through_its_window(both, name):
    values = both.eager["ds"][name].values
    exact = [statistics.pvariance(values[end - 4 : end]) for end in range(4, 121)]
    np.testing.assert_allclose(both.ours(f"ds.{name}.rolling(time=4).var()")[3:], exact, 1e-15)


def test_a_rolling_variance_and_a_count_have_their_own_units(both):
    rolling, x = both.lazy["ds"].x.rolling(time=3), both.lazy["ds"].x
    assert rolling.var().attrs["units"] == x.var().attrs["units"] != "K"
    assert (rolling.count().attrs["units"], rolling.std().attrs["units"]) == ("1", "K")


def test_first_and_last_keep_every_bit_of_an_integer(both):
    ours, wide = both.ours("ds.wide.resample(time='MS').last()"), both.eager["ds"].wide
    np.testing.assert_array_equal(ours, wide[[29, 60, 91, 119]], strict=True)


def test_a_selection_after_a_window_reads_only_its_neighbours():
    t2m = gridshift.source(synthetic("1980..2024", "30x40")).t2m
    for lazy in (t2m.rolling(time=5, lat=9).std(), t2m.interpolate_na("time", max_gap="6h")):
        assert lazy.sel(time="2001-03-04").plan().input_chunks < 40


def test_intervals_are_stored_as_text(both, tmp_path):
    bands = both.lazy["ds"].x.groupby_bins("lat", [-90, 0, 90]).mean()
    assert isinstance(bands.indexes["lat_bins"], pd.IntervalIndex)
    stored = bands.to_zarr(tmp_path / "out", cluster=both.options["cluster"])
    assert stored.lat_bins.values.tolist() == ["(-90, 0]", "(0, 90]"]


def test_a_function_takes_series_of_unequal_lengths(both):
    both.assert_same(
        "lib.apply_ufunc(lambda a, b: b - a.mean(), ds.level[5:30], ds.x.fillna(0), vectorize=True,"
        " input_core_dims=[['time']] * 2, output_core_dims=[['time']], exclude_dims={'time'})"
    )
