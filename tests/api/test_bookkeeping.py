"""Changes in place, and the methods that only keep the books, do what xarray's do."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from xarray import groupers

import gridshift

TIME = pd.date_range("2001-01-01", periods=36, freq="MS")
VALUES = np.random.default_rng(0).integers(1, 99, (2, 36, 3, 4)) / 4
VALUES[0, :2], VALUES[0, :, 1, 2], VALUES[1, 7, 0, 0] = np.nan, np.nan, np.nan
GRID = ("time", "lat", "lon")
DS = xr.Dataset(
    {
        "t": (GRID, VALUES[0], {"units": "K", "note": "warm"}),
        "u": (GRID, VALUES[1], {"units": "m/s"}),
        "mask": (GRID[1:], np.arange(12.0).reshape(3, 4) % 2),
    },
    {
        "time": TIME,
        "lat": ("lat", [10.0, 20, 30], {"units": "degrees_north"}),
        "lon": ("lon", [0.0, 90, 180, 270], {"units": "degrees_east"}),
        "area": (GRID[1:], np.arange(12.0).reshape(3, 4) + 1),
        "code": ("lon", [7, 3, 5, 1]),
    },
    {"title": "weather"},
)
OF_THE_ENGINE = ("cell_methods", "history", "bounds")


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    path = tmp_path_factory.mktemp("books") / "in.zarr"
    DS.to_zarr(path, consolidated=False, write_empty_chunks=True)
    return path


def run_both(store, code):
    """The value of `out` after the statements `code`, in Gridshift and in xarray."""
    results = []
    for lib, ds in ((gridshift, gridshift.source(store)), (xr, DS.copy(deep=True))):
        scope = {"lib": lib, "np": np, "xr": xr, "groupers": groupers, "ds": ds, "out": ds}
        with xr.set_options(use_flox=False):
            exec(code, scope)
        results.append(scope["out"])
    return results


def attributes(like):
    each = like.variables if isinstance(like, xr.Dataset) else like.coords.variables
    return {
        name: {key: value for key, value in own.attrs.items() if key not in OF_THE_ENGINE}
        for name, own in {**each, None: like}.items()
    }


def assert_same(store, code, with_attributes=True):
    lazy, expected = run_both(store, code)
    assert isinstance(lazy, gridshift.Computation)
    got = lazy.compute()
    xr.testing.assert_allclose(got, expected)
    assert getattr(got, "name", None) == getattr(expected, "name", None)
    assert not with_attributes or attributes(got) == attributes(expected)


@pytest.mark.parametrize(
    "code",
    [
        "ds.attrs['title'] = 'new'",
        "ds.attrs = {'a': 1}",
        "ds.attrs.update(a=[1, 2]); del ds.attrs['title']",
        "ds.t.attrs['units'] = 'degC'",
        "ds['t'].attrs = {'long_name': 'heat'}",
        "ds.t.attrs.pop('note'); ds.u.attrs.clear(); ds.mask.attrs |= {'a': 2}",
        "a = ds.t.attrs; ds.t.attrs['x'] = 1; a['y'] = 2",
        "ds.lon.attrs['units'] = 'degrees'",
        "ds['lat'].attrs.update(axis='Y', number=3)",
        "ds.t.lon.attrs = {'a': 'b'}",
        "ds.coords['area'].attrs['units'] = 'm2'",
        "ds.time.attrs['axis'] = 'T'",
        "ds.lon.code.attrs['a'] = 'b'",
        "out = ds.t; ds.t.attrs['a'] = 1; ds.lon.attrs['b'] = 'c'",
        "out = ds.t.isel(time=[3]); ds.t.attrs['a'] = 1",
        "out = ds.copy(); ds.t.attrs['a'] = 1; ds.attrs['b'] = 2; ds['w'] = ds.u; del ds['u']",
        "t = ds.t.copy(); t.attrs['a'] = 1; t['lon'] = t.lon + 1",
        "t = ds.t; ds['w'] = ds.u; t.attrs['a'] = 1",
        "t = ds.t; t.name = 'heat'; t.attrs['a'] = 1",
        "out = ds.t; out.name = 'heat'",
        "out = ds.t; out.name = None",
        "out = ds.t; out['lon'] = out.lon - 180; del out['code']",
        "t = ds.t; t['lon'] = t.lon - 180",
        "lon = ds.lon; ds['lon'] = [1, 2, 3, 4]; lon.attrs['a'] = 'b'",
        "ds['lon'] = (ds.lon + 180) % 360 - 180; out = ds.sortby('lon')",
        "ds.coords['lon'] = [4, 3, 2, 1]; ds.coords['height'] = 2.0; del ds.coords['code']",
        "ds.coords.update({'band': ('lat', ['a', 'b', 'c'])})",
        "ds['area'] = ds.area * 2",
        "ds['w'] = np.cos(np.deg2rad(ds.lat)).assign_attrs(units='1')",
        "ds['w'] = ('lon', [1.0, 2, 3, 4], {'units': 'm'}); out = ds.isel(lon=[2, 0])",
        "ds['w'] = 2.5",
        "ds['w'] = ds.lat[:2] * 2",
        "ds['w'] = ('band', [1.0, 2.0])",
        "ds['w'] = ds.time.dt.month; out = ds.isel(time=slice(3, 9))",
        "ds['mask'] = ds.area * 0",
        "ds[['a', 'b']] = ds[['t', 'u']]",
        "del ds['u']; del ds['area']",
        "ds.update({'w': ds.u, 'k': ('lat', [1.0, 2, 3])})",
        "ds.update(xr.Dataset({'k': ('lat', [1.0, 2, 3])}, {'height': 2.0}))",
        "out = ds.assign(w=ds.lat * 2, v=lambda x: x.u)",
        "out = lib.Dataset({'k': ds.lat * 2, 't': ds.t}, {'height': 2.0}, {'a': 1})",
        *(
            f"ds.{call}.attrs['a'] = 1"
            for call in ["chunk()", "roll()", "shift()", "assign()", "clip()"]
        ),
        "lib.align(ds, ds)[0].attrs['a'] = 1",
    ],
)
@pytest.mark.filterwarnings("ignore::FutureWarning")
def test_a_change_in_place_reaches_what_it_reaches_in_xarray(store, code):
    assert_same(store, code)


@pytest.mark.parametrize(
    ("code", "units"),
    [
        ("ds.t.where(ds.u > 3)", "K"),
        ("ds.t.where(ds.u > 3, 0).clip(1, 9).astype('f4')", "K"),
        ("ds.fillna(0).t", "K"),
        ("lib.where(ds.u > 3, 0, ds.t)", "K"),
        ("ds.u.where(ds.t > 3).max('time')", "m/s"),
        ("lib.where(ds.t > 3, 1, 0)", None),
        ("ds.t.where(ds.u > 3, ds.u)", None),
        ("np.maximum(ds.t, ds.u)", None),
        ("ds.t.astype(bool)", None),
        ("ds.t - 273.15", None),
        ("ds.t - ds.t.mean('time')", None),
        ("lib.ones_like(ds.t)", None),
    ],
)
def test_units_last_only_while_values_are_passed_on(store, code, units):
    lazy, _ = run_both(store, f"out = {code}")
    assert lazy.attrs.get("units") == lazy.compute().attrs.get("units") == units


def test_new_values_reach_a_dataset_without_their_labels(store):
    assert_same(store, "t = ds.t; t['lon'] = t.lon - 180; t -= 1", with_attributes=False)


@pytest.mark.parametrize(
    "code",
    [
        "ds.set_index(lon='code')",
        "ds.t.set_index(lon='code').sortby('lon')",
        "ds.t.stack(cell=['lat', 'lon']).reset_index('cell')",
        "ds.t.stack(cell=['lat', 'lon']).reset_index('cell', drop=True)",
        "ds.t.stack(cell=['lat', 'lon']).reorder_levels(cell=['lon', 'lat'])",
        "ds.t.stack(cell=['lat', 'lon']).rename(cell='z').transpose().unstack()",
        "ds.reset_index('lon', drop=True)",
        "ds.t.assign_coords(year=ds.time.dt.year, month=ds.time.dt.month)"
        ".set_index(time=['year', 'month']).unstack()",
        "ds.t.assign_coords(odd=('lon', [1, 0, 1, 0])).set_index(lon=['code', 'odd']).unstack()",
        "ds.reset_coords()",
        "ds.set_coords('mask').t",
        "ds.set_coords('mask').reset_coords('mask')",
        "ds.rename_vars(t='heat', code='number')",
        "ds.rename_vars(lat='y')",
        "ds.rename_dims(lat='y')",
        "ds.drop_attrs()",
        "ds.t.drop_attrs(deep=False)",
        "ds.filter_by_attrs(units='K')",
        "ds.t.coarsen(time=12).construct(time=('year', 'month'))",
        "ds.coarsen(lon=2, lat=2, boundary='trim').construct(lon=('i', 'x'), lat=('j', 'y'))",
        "ds.u.coarsen(lon=3, boundary='pad', side='right').construct(lon=('i', 'x'))",
        "ds.t.dropna('time', how='all')",
        "ds.u.dropna('time')",
        "ds.dropna('time', subset=['u'])",
        "ds.dropna('lon', thresh=212)",
        "ds.t[2:].stack(cell=['lat', 'lon']).dropna('cell')",
        "ds.u[:, 0, 0].dropna('time')",
        "ds[['t']].merge(ds.u.rename('v'))",
        "ds.merge({'w': ds.u, 'k': ('lat', [1.0, 2, 3], {'units': 'm'})})",
        "ds.merge(xr.Dataset(coords={'height': 2.0}))",
        "ds.u.groupby('time.month').map(lambda group: group)",
    ],
)
@pytest.mark.filterwarnings("ignore::FutureWarning")
def test_a_method_keeps_the_books_as_xarrays_does(store, code):
    assert_same(store, f"out = {code}")


@pytest.mark.parametrize(
    "code",
    [
        "ds.where(ds.t.max('time') > 24.4, drop=True)",
        "ds.t.reset_coords('area')",
        "lib.zeros_like(ds.t)",
        "lib.ones_like(ds, dtype=int)",
        "lib.full_like(ds.t, np.nan)",
        "lib.full_like(ds.t, True, bool)",
        "lib.broadcast(ds.mask, ds.time.dt.month)[0]",
        "lib.broadcast(ds.lat, ds.mask, ds.t)[1] * lib.broadcast(ds.lat, ds.t)[0]",
        "ds.time.dt.dayofyear.where(ds.u > 20).min('time')",
        "ds.lat.where(ds.u > 20, -1)",
        "ds.map(lambda array, dim: array.max(dim), args=['lat'])",
        "np.mean(ds.u)",
        "np.round(ds.u, 1)",
        "ds.u.astype('f4', copy=False).cumsum('time', skipna=True, keep_attrs=True)",
        "ds.u.rolling(time=3).mean(keep_attrs=True).sum('lat', keepdims=False)",
        "ds.isel(lat=0, level=1, missing_dims='ignore').drop_sel(lon=[0, 1], errors='ignore')",
        "ds.pipe((lambda factor, data: data * factor, 'data'), 2).unify_chunks()",
        "ds[['t', 'lat']].isel(time=ds.t.get_axis_num('lon') + len(ds.variables))",
        "np.std(ds.u, axis=0, ddof=1)",
        "ds.u.groupby('time.season').map(lambda group: group - group.mean('time'))",
        "ds.u.groupby('time.season').map(lambda group: group.max('time') - group.min('time'))",
        "ds.u.transpose().groupby('time.year').map(lambda group: group.isel(time=1))",
        "ds.u.groupby('time.year').map(lambda group: group.isel(time=[0, 5]))",
        "ds.u[:30].groupby(['time.year', 'time.quarter']).map(lambda group: group.max('time'))",
        "ds.groupby('time.year').map(lambda group, dim: group.max(dim), ['time'])",
        "ds[['t', 'u']].groupby('time.year').map(lambda group: group.t + group.u)",
        "ds.u.resample(time='YS').map(lambda group: group / group.sum('time'))",
        "ds.u[[0, 1, 30]].resample(time='YS').map(lambda group: group.isel(time=-1))",
        "lib.concat([group.max('time') + year for year, group in ds.u.groupby('time.year')], 'n')",
        "ds.u.groupby('time.season')['JJA'] + len(ds.resample(time='YS'))",
        "ds.u.groupby_bins('lat', [0, 15, 25]).map(lambda group: group - group.mean('lat'))",
        "ds.u.groupby_bins('lat', [0, 15, 17, 40], labels=[1, 2, 3]).map(lambda g: g.mean('lat'))",
        "ds.groupby(time=groupers.SeasonGrouper(['DJFM', 'MAMJ'])).max()",
        "ds.u.groupby(time=groupers.TimeResampler('QS-DEC')).mean()",
        "ds.u.groupby(time=groupers.SeasonGrouper(['JF', 'MAM', 'JJAS', 'OND'])).mean()",
        "ds.u.groupby(time=groupers.SeasonGrouper(['DJFM', 'MAMJ'])).max()",
        "(g := ds.u.groupby(time=groupers.SeasonGrouper(['NDJFMA', 'MJJASO']))) - g.mean()",
        "ds.u.resample(time=groupers.SeasonResampler(['DJF', 'MAM', 'JJA', 'SON'])).mean()",
        "ds[['u']].resample(time=groupers.SeasonResampler(['JJAS'], drop_incomplete=False)).sum()",
    ],
)
@pytest.mark.filterwarnings("ignore::FutureWarning")
def test_a_call_gives_xarrays_values(store, code):
    assert_same(store, f"out = {code}", with_attributes=False)


@pytest.mark.parametrize(
    ("code", "message"),
    [
        ("ds[{'lat': 0}] = 1", "in place"),
        ("ds.t = ds.u", r"x\['t'\] ="),
        ("ds.attrs['a'] = [1]; ds.attrs['a'].append(2)", "in place"),
        ("ds.encoding['unlimited_dims'] = {'time'}", "unlimited_dims"),
        ("ds.coords['band'] = [1, 2]", "must lie along"),
        ("ds.reset_index('lon')", "always its index"),
        ("ds.set_index(lon='nothing')", "nothing"),
        ("ds.t.copy(data=1)", "cannot copy"),
        ("ds.t.dropna('time')", "selects nothing"),
        ("ds.u.stack(z=[...], create_index=False).groupby('z').map(abs)", "gridshift.apply"),
        ("ds.u.mean(axis=3)", "axis"),
        ("ds.coords['land'] = ds.mask; ds.land.attrs['a'] = 1", "lazy coordinate"),
        ("ds.coords['band'] = 'lat', [*'abc']; ds.band.attrs['a'] = 1", "cannot be stored"),
        ("ds.groupby('mask').map(abs)", "key in memory"),
        ("ds.u.mean('time', keepdims=True)", "keepdims"),
        ("ds['season'] = ds.time.dt.season", "Make it a coordinate"),
        ("ds.u.resample(time='YS').mean().clip(1, 2, 3)", "clip"),
    ],
)
def test_what_would_have_no_effect_is_refused(store, code, message):
    with pytest.raises(gridshift.RequestRefused, match=message):
        exec(code, {"ds": gridshift.source(store)})


@pytest.mark.parametrize("step", ["dropna('time')", "where(x.min(['lat', 'lon']) > 0, drop=True)"])
@pytest.mark.parametrize("value", [np.nan, 1.0])
def test_a_job_fails_if_other_labels_would_be_dropped_by_now(tmp_path, step, value):
    data = DS[["u"]].fillna(1).where(DS.time != TIME[7])
    data.to_zarr(path := tmp_path / "in.zarr", consolidated=False, write_empty_chunks=True)
    lazy = eval(f"x.{step}", {"x": gridshift.source(path).u}).max("time")
    assert lazy.compute().notnull().all()
    data.u[7 if value == 1 else 9] = value
    data.to_zarr(path, mode="r+", consolidated=False, write_empty_chunks=True)
    with pytest.raises(gridshift.JobFailed, match="has changed since dropna"):
        lazy.compute(memory="256MiB", threads=1)


def test_a_valid_range_can_be_removed(tmp_path):
    DS.u.assign_attrs(valid_range=[0, 99]).to_netcdf(tmp_path / "in.nc")
    array = gridshift.open_dataarray(tmp_path / "in.nc")
    del array.attrs["valid_range"]
    assert array.attrs == array.compute().attrs == DS.u.attrs


def test_an_append_keeps_the_encoding_of_its_store(store, tmp_path):
    array, options = gridshift.source(store).u, {"memory": "256MiB", "threads": 1}
    array[:12].to_zarr(tmp_path / "out.zarr", **options)
    array.encoding.update(dtype="int16", scale_factor=10.0, _FillValue=-1)
    stored = array[12:].to_zarr(tmp_path / "out.zarr", append_dim="time", **options)
    np.testing.assert_array_equal(stored.u, DS.u)


def test_an_encoding_that_was_set_is_written(store, tmp_path):
    ds = gridshift.source(store)
    assert ds.t.encoding["chunks"] == (36, 3, 4)
    ds.t.encoding.update(dtype="int16", scale_factor=0.25, _FillValue=-1, zlib=True, complevel=3)
    ds.time.encoding["units"] = "hours since 2000-01-01"
    ds.time.attrs["axis"] = "T"
    part = ds.isel(lat=[0, 1]).rename(t="heat").assign(sum=lambda x: x.heat.sum("time"))
    assert (part.heat.encoding["dtype"], part["sum"].encoding["dtype"]) == ("int16", "float64")
    options = {"memory": "256MiB", "threads": 1}
    part.to_zarr(tmp_path / "out.zarr", **options)
    part.to_netcdf(tmp_path / "out.nc", **options)
    for name in ("out.zarr", "out.nc"):
        stored = xr.load_dataset(tmp_path / name)
        assert (stored.heat.encoding["dtype"], stored["sum"].encoding["dtype"]) == ("i2", "f8")
        assert stored.time.encoding["units"].startswith("hours since 2000-01-01")
        np.testing.assert_array_equal(stored.heat, DS.t[:, :2])
    assert stored.heat.encoding["complevel"] == 3

    packed = gridshift.source(tmp_path / "out.nc").heat
    assert packed.encoding["scale_factor"] == 0.25
    unpacked = packed.drop_encoding().to_zarr(tmp_path / "unpacked.zarr", **options).heat
    assert "scale_factor" not in unpacked.encoding
    assert unpacked.attrs["note"] == "warm"
    np.testing.assert_array_equal(unpacked, DS.t[:, :2])


@pytest.mark.parametrize(
    "options",
    [
        {"chunks": {}, "consolidated": False, "decode_times": True},
        {"drop_variables": ["u", "code", "other"], "consolidated": False},
        {"decode_times": xr.coders.CFDatetimeCoder(use_cftime=True), "consolidated": False},
    ],
)
def test_xarrays_keywords_open_a_source(store, options):
    expected = xr.open_zarr(store, **options).load()
    for lazy in (
        gridshift.open_zarr(store, **options),
        gridshift.open_dataset(store, engine="zarr", **options),
    ):
        xr.testing.assert_equal(lazy.compute(), expected)
        assert type(lazy.indexes["time"]) is type(expected.indexes["time"])


@pytest.mark.parametrize("name", ["decode_times", "mask_and_scale", "engine", "nonsense"])
def test_a_keyword_that_cannot_be_honoured_is_refused_by_name(store, name):
    with pytest.raises(gridshift.RequestRefused, match=name):
        gridshift.open_dataset(store, **{name: False})
