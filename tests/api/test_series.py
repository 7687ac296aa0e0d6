"""Functions of whole series, against pandas: xarray's own need a library that is optional."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift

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
    dataset.to_zarr(path := tmp_path_factory.mktemp("series") / "in", zarr_format=2)
    return path


def filled(array, function, dim):
    def fill(series):
        return getattr(pd.Series(series), function)().to_numpy()

    return array.copy(data=np.apply_along_axis(fill, array.get_axis_num(dim), array.values))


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


def test_integers_that_could_be_rounded_are_refused(archive):
    with pytest.raises(gridshift.RequestRefused, match="64-bit integers"):
        gridshift.source(archive).huge.ffill("time").plan()
