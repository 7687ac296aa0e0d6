"""A lazy array has the shape, coordinates and views of its result, and `compute` gives that."""

import copy
import pickle
import shutil

import numpy as np
import pytest
import xarray as xr

import gridshift
from support.data.archives import synthetic
from support.data.cf_archive import write_cf_archive

FULL_SIZE = synthetic("1980..2024", "11250x22500")


@pytest.fixture(scope="module", params=["standard", "360_day"])
def archive(request, tmp_path_factory):
    path = tmp_path_factory.mktemp("schema") / "in.zarr"
    return write_cf_archive(path, calendar=request.param)


@pytest.fixture
def ds():
    return gridshift.source(synthetic("2019..2020", "4x6"))


EXPRESSIONS = {
    "a variable": lambda ds: ds.t2m,
    "a packed variable": lambda ds: ds.rain.sel(time="2019-03", lat=slice(60, 52)),
    "one instant": lambda ds: ds.t2m.sel(time="2019-03-01T12"),
    "one cell": lambda ds: ds.t2m.isel(lat=2, lon=3).resample(time="ME").max(),
    "years": lambda ds: ds.t2m.groupby("time.year").mean(),
    "one number": lambda ds: ds.rain.max(),
    "no name": lambda ds: (ds.t2m > ds.rain).sum("time"),
    "a Dataset": lambda ds: ds[["t2m", "rain"]].resample(time="YS").mean(),
    "joined labels": lambda ds: (
        ds[["t2m"]]
        .resample(time="MS")
        .max()
        .assign(days=ds.rain.sel(time=slice("2019-03", "2019-05")).resample(time="MS").count())
    ),
}


@pytest.mark.parametrize("name", EXPRESSIONS)
def test_the_schema_and_the_values_are_xarrays(archive, cluster, tmp_path, name):
    lazy = EXPRESSIONS[name](gridshift.source(archive))
    expected = EXPRESSIONS[name](xr.open_zarr(archive, chunks=None).load())

    assert dict(lazy.sizes) == dict(expected.sizes)
    assert set(lazy.dims) == set(expected.dims)
    xr.testing.assert_equal(lazy.coords.to_dataset(), expected.coords.to_dataset())

    computed = lazy.compute(cluster=cluster.location, temp_store=tmp_path)
    assert list(tmp_path.iterdir()) == []
    xr.testing.assert_allclose(computed, expected)
    assert lazy.nbytes == computed.nbytes
    if isinstance(expected, xr.DataArray):
        assert (lazy.dims, lazy.shape, lazy.size) == (expected.dims, expected.shape, expected.size)
        assert (computed.dtype, computed.attrs) == (lazy.dtype, lazy.attrs)
        assert computed.name == expected.name


def test_coordinates_are_xarrays_and_need_no_data(archive, tmp_path):
    theirs = xr.open_zarr(archive, chunks=None)
    without_data = shutil.copytree(archive, tmp_path / "in.zarr")
    shutil.rmtree(without_data / "t2m/c")
    ours = gridshift.source(without_data)

    for take in (
        lambda ds: ds.time.dt.season,
        lambda ds: np.cos(np.deg2rad(ds.lat)),
        lambda ds: ds["time.month"],
        lambda ds: ds.t2m.isel(lat=slice(1, 3))["area"],
        lambda ds: ds.t2m.coords["zone"],
    ):
        xr.testing.assert_equal(take(ours), take(theirs))
    assert ours.t2m.attrs["units"] == "K"
    assert ours.attrs == theirs.attrs


def test_400_terabytes_are_shown_as_xarray_shows_them_and_not_computed():
    t2m = gridshift.source(FULL_SIZE).t2m

    assert "<gridshift.DataArray 't2m' (time: 394488, lat: 11250, lon: 22500)>" in repr(t2m)
    for shown in (repr(t2m), t2m._repr_html_(), repr(t2m.to_dataset())):
        assert [text for text in ("1980-01-01", "399TB", "not computed") if text not in shown] == []
    with pytest.raises(gridshift.RequestRefused, match=r"takes 399.4 TB.*\n.*to_zarr"):
        t2m.compute()


def test_several_reductions_and_trees_are_shown_and_computed(ds):
    both = ds.t2m.agg(["min", "max"], "time")
    tree = gridshift.DataTree.from_dict({"a": ds.t2m.max("time"), "b": ds.t2m.max(["lat", "lon"])})

    assert "t2m_max" in repr(both)
    assert list(both.compute()) == ["t2m_min", "t2m_max"]
    assert "Group: /b" in repr(tree)
    assert tree.compute()["b/t2m"].shape == (17544,)


def test_a_request_that_would_be_refused_shows_why(ds):
    wrong = ds.t2m.mean("height")

    assert "height" in repr(wrong)
    assert "cannot be computed" in wrong._repr_html_()
    with pytest.raises(gridshift.UnknownName):
        _ = wrong.shape


def test_a_selection_does_not_inherit_the_schema_of_its_array(ds):
    assert ds.sizes["lat"] == 4
    assert ds.isel(lat=slice(1)).sizes["lat"] == 1
    assert pickle.loads(pickle.dumps(ds)).sizes == ds.sizes


def test_copies_of_attributes_and_coordinates_are_ordinary_ones(ds):
    copy.deepcopy(ds.t2m.attrs)["units"] = "degC"
    weights = xr.DataArray(np.ones(4), ds.t2m.isel(time=0, lon=0, drop=True).coords)
    weights.coords["lat"] = [1, 2, 3, 4]
    assert ds.lat[0] == 90


def test_new_variables_and_attributes_reach_the_stored_result(ds, cluster, tmp_path):
    warmest = ds.max("time")
    warmest["celsius"] = (warmest.t2m - 273.15).assign_attrs(units="degC")
    warmest["noted"] = warmest.t2m.assign_attrs({"comment": "hourly"})
    warmest.to_zarr(tmp_path / "out.zarr", cluster=cluster.location)

    stored = xr.open_zarr(tmp_path / "out.zarr")
    assert stored.celsius.units == "degC"
    assert (stored.noted.units, stored.noted.comment) == ("K", "hourly")
    assert stored.noted.equals(stored.t2m)
    assert stored.celsius.equals(stored.t2m.astype("f4") - 273.15)


def test_assign_does_not_add_labels_which_xarray_would_drop(ds):
    with pytest.raises(gridshift.RequestRefused, match="labels along lat"):
        ds.isel(lat=slice(2)).assign(whole=ds.t2m)
