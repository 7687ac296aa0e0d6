"""Lines of real studies in which a lazy array selects, is assigned to, or meets another library."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from test_bookkeeping import DS, TIME, assert_same, run_both

import gridshift

pytestmark = pytest.mark.filterwarnings("ignore::FutureWarning")


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    path = tmp_path_factory.mktemp("idioms") / "in.zarr"
    DS.to_zarr(path, consolidated=False, write_empty_chunks=True)
    return path


@pytest.mark.parametrize(
    "code",
    [
        "ds.t.isel(lon=ds.u.argmax('lon'))",
        "ds.isel(lon=ds.u.argmin('lon') - 4)",
        "ds.t.sel(lat=ds.u.idxmax('lat')).mean('time', keep_attrs=True)",
        "ds.t.transpose()[ds.u.isel(lat=0, drop=True).argmax('lon')]",
        "(ds.u > 9).drop_attrs().isel(lat=ds.mask.argmax('lat'))",
        "ds.t.isel(time=ds.u.argmax('time'))",
        "ds.t.sel(time=ds.u.idxmax('time'))",
        "ds.t.sel(lat=ds.u.max('lat') + 0.3, method='nearest')",
        "ds.sel(time=ds.u.mean(['lat', 'lon']) > 12)",
        "ds.t.loc[ds.u.mean(['lat', 'lon']) > 12]",
        "ds.t.isel(ds.u.argmax(...))",
        "ds.t.isel(ds.u.argmin(['lon', 'lat']))",
        "ds.t.sortby(ds.u.sum(['lat', 'lon']), ascending=False)",
        "ds.isel(lat=0, lon=1).sortby('u')",
    ],
)
def test_a_lazy_array_selects(store, code):
    assert_same(store, f"out = {code}")


@pytest.mark.parametrize(
    "code",
    [
        "ds.t[0] = 1",
        "ds.t[2:9:3, 1] = np.arange(4)",
        "ds.t.loc['2002', [30, 10]] = np.nan",
        "ds.t.loc[{'time': ds.time.dt.month == 1}] = 0",
        "ds.t[...] = 2; ds.t[:0] = 3",
        "ds.t[1] -= 3",
        "ds['w'] = ds.t * 2; ds.w[0] = 1; ds['u'] += 1; ds.u[1] = 2",
        "ds.t[:, [2, 0]] = ds.u[:, [2, 0]]",
        "ds.t.loc[{'lat': 20}] = ds.u.max('lat')",
        "out = ds.u.sel(time='2002').copy(); out['w'] = 1; out[0] = 5; out[1] = ds.lat",
        "out = lib.zeros_like(ds.mask, int); out[0] = 2.7",
    ],
)
def test_a_part_is_assigned(store, code):
    assert_same(store, code, with_attributes=False)


@pytest.mark.parametrize(
    "code",
    [
        "ds.u.rolling(time=4, center=True).construct('w').isel(w=slice(None, None, 2))",
        "ds.rolling(lon=2).construct('w').sum('w')",
        "ds.t.rolling(time=3).construct('w').mean(['w', 'lat'])",
        "ds.t - ds.u.rolling(time=3).construct('w') ** 2",
        "lib.corr(*(x.rolling(time=9, center=True).construct('w') for x in (ds.t, ds.u)), 'w')",
        "ds.t.rolling(time=5, min_periods=4).reduce(np.nanpercentile, q=90)",
        "ds.t.rolling(time=4).construct(time='w', stride=3, fill_value=0)",
        "ds.rolling(lat=3, lon=2, center=True).construct(lat='y', lon='x')",
        "ds.u.rolling(lat=2, lon=2).reduce(np.ptp)",
        "ds.u.coarsen(time=5, lon=2, boundary='trim').reduce(np.ptp)",
        "ds.t * np.cos(ds.lat.values)[:, None]",
        "np.arange(4) > ds.t",
        "ds.t.where(ds.mask.values > 0, ds.u)",
        "lib.where(np.eye(3, 4) > 0, 0, ds.t)",
        "lib.where(ds.lat > 10, 1, -1) * lib.DataArray([1, 2, 3], dims='lat') * ds.t",
        "np.logaddexp(ds.t, ds.u)",
        "np.modf(ds.t)[1]",
    ],
)
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_windows_bare_arrays_and_ufuncs_that_the_engine_lacks(store, code):
    assert_same(store, f"out = {code}", with_attributes=False)


@pytest.mark.parametrize(
    "code",
    [
        "ds.lat[ds.u.argmax('lat')]",
        "ds.time.where(ds.u[:, 1, 1] > 9, drop=True)",
        "ds.time.where(ds.u > 9)",
        "lib.concat((x.mean('time').compute() for x in (ds.t, ds.u)), 'k')",
        "lib.corr(ds.t.compute(), ds.u.compute(), 'time')",
        "lib.Dataset(coords={'lat': ds.lat}).assign(m=ds.u.max('time'))",
        "lib.Dataset(); out['m'] = ds.u.max('time')",
        "ds.u.groupby('time.year').map(lambda year: year.idxmax('time'))",
        "ds.lat.broadcast_like(ds.u)",
        "ds.lat[:2].reindex_like(ds.u)",
        "ds.mask.copy(data=np.flipud(ds.mask))",
        "xr.DataArray(np.where(ds.t > 9, ds.u, 0))",
        "xr.DataArray(np.nanpercentile(ds.t, 90, axis=0))",
    ],
)
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_xarray_and_numpy_take_a_lazy_argument(store, code):
    xr.testing.assert_allclose(*run_both(store, f"out = {code}"))


@pytest.mark.parametrize(
    ("code", "message"),
    [
        ("ds.t.isel(lat=ds.u.argmax('lat') + 1)", "one position"),
        ("ds.t.sel(lat=ds.t.idxmax('lat'))", "one label"),
        ("ds.t.isel(lat=ds.u.max('lat'))", "integers"),
        ("ds.t.isel(lat=ds.u.argmax('lat')[1:])", "labels along 'time'"),
        ("ds.t[0][1] = 1", "view"),
        ("ds.isel(lat=0).t[1] = 1", "view"),
        ("x = ds.t * 2; ds['w'] = x; x[0] = 1", "view"),
        ("ds['w'] = ds.t; ds.w[0] = 1", "view"),
        ("ds.t.T[1] = 1", "view"),
        ("ds.t[ds.u > 1] = 1", "Use where"),
        ("ds.t[:2] = ds.u[2:4]", "different labels"),
        ("ds.t[0] = np.ones(3)", "do not fit"),
        ("ds.mask.astype(int)[0] = np.nan", "NaN"),
        ("ds.t * np.ones(3)", "does not fit"),
        ("ds.t.where(ds.lon > 0, np.ones(4))", "with a ndarray"),
        ("ds.lon.variable * ds.t", "with a ndarray"),
        ("x = ds.lon * 1.0; x += ds.t[0, 0]", "with keywords"),
        ("xr.DataArray(ds.t)", "no values yet"),
        ("xr.where(ds.t > 1, ds.lat, 0)", "no values yet"),
        ("np.argsort(ds.t)", "no values yet"),
        ("np.asarray(ds.t.expand_dims(member=10**6))", "no values yet"),
    ],
)
def test_what_would_differ_from_xarray_is_refused(store, code, message):
    with pytest.raises(gridshift.RequestRefused, match=message):
        exec(code, {"ds": gridshift.source(store), "np": np, "xr": xr})


@pytest.mark.parametrize(
    "code",
    [
        "x.sortby(x.max(['lat', 'lon']))",
        "x.sel(lat=x.idxmax('lat'))",
        "x[x.max(['lat', 'lon']) > 0]",
    ],
)
def test_a_job_fails_if_its_indexer_no_longer_holds(tmp_path, code):
    data, how = DS[["u"]].fillna(1), {"consolidated": False, "write_empty_chunks": True}
    data.to_zarr(path := tmp_path / "in.zarr", **how)
    lazy = eval(code, {"x": gridshift.source(path).u})
    data.where(DS.time != TIME[3]).to_zarr(path, mode="r+", **how)
    with pytest.raises(gridshift.GridshiftError, match="source has changed"):
        lazy.compute()


def test_a_curve_is_fitted(store):
    code = "out = ds.u.curvefit('lon', lambda x, a, b: a * x + b).curvefit_coefficients"
    lazy, expected = run_both(store, code)
    xr.testing.assert_allclose(lazy.compute(), expected, atol=1e-5)


def test_the_dimension_of_the_bounds_can_be_dropped(tmp_path):
    data = DS[["u"]].assign(lat_bnds=(("lat", "bnds"), DS.lat.values[:, None] + [-5, 5]))
    data["lat"] = data.lat.assign_attrs(bounds="lat_bnds")
    data.to_netcdf(path := tmp_path / "in.nc")
    assert "lat_bnds" in (lazy := gridshift.source(path))
    assert "lat_bnds" not in lazy.drop_dims("bnds").compute().variables


def test_attributes_outlast_a_selection_of_columns_and_an_assignment(store):
    ds = gridshift.source(store)
    ds.t[0] = 1
    assert ds.t.isel(lat=ds.u.argmax("lat")).compute().attrs == DS.t.attrs


def test_a_number_with_units_of_its_own_ends_the_arrays(store):
    t = gridshift.source(store).t
    assert "units" not in t.fillna(xr.DataArray(5.0, attrs={"units": "degC"})).attrs
    assert t.fillna(xr.DataArray(5.0)).attrs["units"] == "K"


@pytest.mark.parametrize(
    "code",
    [
        "x.coarsen(time=7, boundary='trim').construct(time=('week', 'day')).sum('day')",
        "x.assign_coords(m=x['time.month'], d=x['time.day']).set_index(time=['m', 'd']).unstack()",
        "x.rolling(time=3).construct('w').sum('w')",
        "x.groupby('time.day').map(lambda group: group * 2).sum()",
    ],
)
def test_a_missing_file_does_not_vanish_in_new_dimensions(tmp_path, code):
    days = xr.Dataset(coords={"time": pd.date_range("2001-01", "2001-04-30")})
    days["x"] = days.time.dt.day * 1.0
    for month in ("01", "02", "04"):
        days.sel(time=f"2001-{month}").to_netcdf(tmp_path / f"{month}.nc")
    with pytest.raises(gridshift.RequestRefused, match="missing files"):
        eval(code, {"x": gridshift.source(tmp_path / "*.nc").x}).plan()
    eval(code, {"x": gridshift.source(tmp_path / "*.nc", time_gaps="allow").x}).plan()
