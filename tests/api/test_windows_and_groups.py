"""Rolling statistics, filled gaps, bins, and the ends and running sums of groups."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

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
