"""The planner reads arrays otherwise once a box would have over two million elements."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from support.data.both import Both

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def both(tmp_path_factory, cluster):
    labels = {"time": xr.date_range("2019", periods=40), "lat": range(181), "lon": range(360)}
    t = xr.DataArray(np.random.default_rng(0).integers(9, size=(40, 181, 360)) * 1.0, labels)
    both = Both(tmp_path_factory.mktemp("sizes"), cluster, ds=t.to_dataset(name="t").chunk(time=1))
    both.run("t = ds.t; field = t.isel(time=0, drop=True)")
    return both


@pytest.mark.parametrize(
    "code",
    [
        "field.broadcast_like(t)",
        "t.mean('time').broadcast_like(t).resample(time='MS').sum()",
        "field.expand_dims(member=7, run=9)[1:, 2:]",
        "field.expand_dims(member=99).sum()",
        "t.expand_dims(member=2).max('lon')",
        "(field * t.max(['lat', 'lon'])).expand_dims(member=2).sum('time')",
    ],
)
def test_repeats_of_a_global_field_are_xarrays(both, code):
    theirs = eval(code, both.eager)
    xr.testing.assert_allclose(both.ours(code), theirs)
    xr.testing.assert_allclose(eval(code, both.lazy).compute(threads=2), theirs)


def test_decades_of_months_with_bounds_are_stored_in_groups(tmp_path):
    edges = xr.date_range("1980", periods=481, freq="700h").values
    data = xr.Dataset({"t": ("time", np.arange(480.0))}, {"time": edges[:-1]})
    data["time_bnds"] = ("time", "bnds"), np.stack([edges[:-1], edges[1:]], 1)
    data.time.attrs["bounds"] = "time_bnds"
    data.to_zarr(tmp_path / "in", encoding={"time": {"units": "hours since 1980-01-01"}})
    stored = gridshift.source(tmp_path / "in").chunk(time="month").to_zarr(tmp_path / "out")
    np.testing.assert_array_equal(stored.time_bnds, data.time_bnds)
