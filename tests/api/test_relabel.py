"""Dimensions and coordinates are xarray's, whether a result is computed, stored or written."""

import numpy as np
import pytest
import xarray as xr

import gridshift

pytestmark = pytest.mark.filterwarnings("ignore")

TIME = xr.date_range("2000-11-01", periods=8, freq="20D")
RANDOM = np.random.default_rng(0)
DS = xr.Dataset(
    {
        "t": (("time", "lat", "lon"), RANDOM.random((8, 2, 3)), {"units": "K"}),
        "mask": (("lat", "lon"), [[1.0, 0, 1], [0, 1, 1]]),
    },
    {
        "time": TIME,
        "lat": [10.0, 20.0],
        "lon": [0.0, 120, 240],
        "height": ((), 2.0, {"units": "m"}),
        "run": ("time", np.arange(8) * 10),
        "area": (("lat", "lon"), [[1.0, 2, 3], [4, 5, 6]]),
    },
)


@pytest.fixture
def both(new_both):
    both = new_both(ds=DS)
    both.run("t = ds.t")
    return both


@pytest.mark.parametrize(
    "code",
    [
        "t.T",
        "t.transpose('lon', ..., transpose_coords=False)",
        "ds.transpose('lon', ...)",
        "t.rename(lat='y', area='cell').sel(y=20).max('lon')",
        "t.rename(lat='lon', lon='lat') - t.rename(lat='lon', lon='lat').mean('lat')",
        "ds.rename(time='valid', t='tas').resample(valid='YS').max()",
        "t.drop_vars(['area', 'height', 'lat'])",
        "t.drop_vars('other', errors='ignore')",
        "ds.isel(time=0).drop_vars(['t', 'run'])",
        "t.assign_coords(member='r1', height=10.0, zone=('lat', ['low', 'high']))",
        "ds.assign_coords(lon=ds.lon - 120, area=ds.area * 2).sel(lon=0)",
        "t.isel(lat=[1]).squeeze()",
        "ds.isel(lat=[1], lon=[0]).squeeze('lat', drop=True)",
        "t.expand_dims('height').sel(height=[2.0])",
        "t.isel(time=1).expand_dims('time').resample(time='YS').max()",
        "t.expand_dims(member=['a', 'b'], axis=1).sel(member='b')",
        "ds.mean().expand_dims({'copy': 2})",
        "t.swap_dims(time='run').sel(run=slice(20, 40)).idxmax('run')",
        "ds.swap_dims(time='run').swap_dims(run='time').groupby('time.year').max()",
        "t.swap_dims(lat='row')",
        "t.shift(time=1).roll(lon=1)",
        "t.isel(lat=xr.DataArray([1, 0], {'name': ('site', ['a', 'b'])}, 'site'))",
        "t.groupby('lat').mean(['lat', 'time'])",
        "t.drop_vars('lat').groupby('lat').max()",
        "t.groupby('time.month') - t.groupby('time.month').mean()",
        "lib.Dataset({'u': t.resample(time='YS').max(), 'w': t}).fillna(0)",
        "t.mean().max()",
        "t - computed(t.isel(time=0, lat=0, lon=0))",
        "t.max('time') - computed(t.isel(time=1))",
        "t.resample(time='10D').count()",
        "ds.isel(time=3).mask",
        "ds.quantile(0.5, 'time').mask",
        "ds.weighted(ds.lat).mean('lat')",
        "ds.assign(t=t.drop_vars('run') * 2).t",
    ],
)
def test_each_way_to_a_result_gives_xarrays_answer(both, cluster, tmp_path, code):
    lazy, expected = eval(code, both.lazy), eval(code, both.eager)
    xr.testing.assert_allclose(both.compute(lazy), expected)
    if isinstance(expected, xr.DataArray):
        lazy, expected = lazy.to_dataset(name="x"), expected.to_dataset(name="x")
    lazy.to_zarr(tmp_path / "out.zarr", cluster=cluster.location)
    xr.testing.assert_allclose(xr.open_zarr(tmp_path / "out.zarr")[list(expected)], expected)
    lazy.to_netcdf(tmp_path / "out.nc", cluster=cluster.location)
    written = xr.load_dataset(tmp_path / "out.nc")[list(expected)]
    xr.testing.assert_allclose(written, expected, check_dim_order=False)


@pytest.mark.parametrize(
    "code",
    [
        "t.transpose('lat', 'lon')",
        "t.rename(other='y')",
        "t.rename(lat='lon')",
        "ds.rename(lat='mask')",
        "t.drop_vars('other')",
        "ds.drop_vars('other')",
        "t.assign_coords(lat=[1, 2, 3])",
        "ds.assign_coords(member=[1, 2])",
        "ds.assign_coords(mask=ds.area)",
        "t.squeeze('lat')",
        "t.expand_dims('lat')",
        "t.swap_dims(lat='area')",
        "t.swap_dims(lat='lon')",
    ],
)
def test_what_makes_no_sense_is_refused_where_it_is_written(both, code):
    with pytest.raises(gridshift.RequestRefused):
        eval(code, both.lazy)


def test_bounds_are_variables_of_a_dataset(new_both, cluster, tmp_path):
    bounded = DS.assign(lat_bnds=(("lat", "side"), [[5.0, 15], [15, 25]]))
    bounded["lat"] = bounded.lat.assign_attrs(bounds="lat_bnds")
    ds = new_both(ds=bounded).lazy["ds"]
    assert "lat_bnds" in ds
    np.testing.assert_array_equal(ds["lat_bnds"], bounded.lat_bnds)
    without = ds.drop_vars("lat_bnds")
    assert "lat_bnds" not in without
    assert "lat_bnds" not in without.to_zarr(tmp_path / "out", cluster=cluster.location)


def test_a_hundred_variables_fit_in_one_plan(new_both):
    both = new_both(ds=DS.assign({f"t{number}": DS.t + number for number in range(100)}))
    code = "ds.rename(lat='y').sel(y=20).isel(time=slice(1, 7)).transpose().mean('time')"
    xr.testing.assert_allclose(both.ours(code), eval(code, both.eager))


@pytest.mark.parametrize("scale", [{}, {"scale_factor": 0.5}])
def test_missing_integers_stay_missing_in_units_of_days(new_both, scale):
    days = xr.DataArray([1.0, np.nan, 3], dims="x")
    days.encoding = {"dtype": "int16", "_FillValue": -1, **scale}
    both = new_both(ds=days.to_dataset(name="days"))
    np.testing.assert_array_equal(both.ours("ds.days.assign_attrs(units='days')"), days)


def test_a_variable_with_the_name_of_a_former_coordinate_is_no_coordinate(tmp_path):
    coords = {"x": ("x", [0.5], {"bounds": "edges"}), "height": 2.0}
    xr.Dataset({"t": ("x", [7.0]), "edges": (("x", "two"), [[0.0, 1.0]])}, coords).to_netcdf(
        tmp_path / "in.nc"
    )
    swapped = gridshift.source(tmp_path / "in.nc").rename(t="height", height="z")
    assert "height" in swapped.to_zarr(tmp_path / "out").data_vars


def test_a_dataset_is_transposed_with_a_coordinate_that_one_variable_lacks():
    x = xr.DataArray(
        np.ones((2, 3)), {"area": (("y", "x"), np.arange(6).reshape(2, 3))}, ["y", "x"]
    )
    lazy = gridshift.source(x)
    found = gridshift.Dataset({"u": lazy.drop_vars("area").T, "w": lazy}).transpose().compute()
    xr.testing.assert_equal(found, xr.Dataset({"u": x.drop_vars("area").T, "w": x}).transpose())
