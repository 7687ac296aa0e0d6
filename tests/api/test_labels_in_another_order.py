"""Labels decide where a value goes: not positions, chunks, or an indexer's own coordinates."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from gridshift import RequestRefused

pytestmark = pytest.mark.filterwarnings("ignore")

GIVEN = """
up = computed(t.sortby('lat').max('time'))
north = (up.lat > 0) & (up.lon < 100)
obs = xr.Dataset(
    {'t': ('station', [1.0, 2, 3]), 'y': ('station', [2, 0, 1])},
    {'station': ['Oslo', 'Lima', 'Cairo'], 'lat': ('station', [50.0, -12, 30])},
).assign_coords(lon=('station', [10.0, -77, 31]))
lima = obs.sel(station='Lima')
fc = xr.Dataset(coords={'time': t.time.values[1], 'step': np.array([6, 30], 'm8[h]')})
zone = (computed(t.max('time')) * 40 // 1 % 3).rename('zone')
cells, flipped = (own.stack(cell=['lat', 'lon']) for own in (t, t.sortby('lat')))
"""


@pytest.fixture
def both(new_both):
    labels = {
        "time": pd.date_range("2019", periods=8),
        "lat": [55.0, 30, 5, -20],
        "lon": np.arange(0.0, 360, 60),
    }
    t = xr.DataArray(np.random.default_rng(0).random((8, 4, 6)), labels, name="t")
    both = new_both(ds=t.to_dataset().chunk(lon=2, lat=2))
    both.run("t = ds.t" + GIVEN)
    return both


@pytest.mark.parametrize(
    "code",
    [
        "t.interp(lat=t.lat - 5)",
        "t.interp(lat=obs.lat, lon=obs.lon % 360)",
        "t.interp(lat=obs.lat, lon=100.0)",
        "t.interp(time=fc.time + fc.step)",
        "t.interp(lat=lima.lat, lon=lima.lon % 360)",
        "t.where(north, drop=True)",
        "ds.where(north.isel(lat=[3, 0], lon=[1, 4, 0]), -1, drop=True)",
        "t.where(north, 2 * t, drop=True) if lib is not xr else t.where(north, drop=True)",
        "ds.assign(t=t.diff('time')).isel(time=[0, 1])",
        "ds.assign(t=t.sortby('lon', ascending=False)).isel(lon=0)",
        "ds.assign(t=t.drop_vars('lon'))",
        "t.sel(lat=lima.lat, lon=60, method='nearest')",
        "t.sel(lat=lima.lat, lon=60, method='nearest', drop=True)",
        "ds.isel(lat=lima.y, lon=0)",
        "lib.concat([t.isel(lat=obs.y[at], lon=at) for at in (2, 0, 1)], 'station') - obs.t",
        "t.assign_coords(z=t.lat).assign_coords(lat=up.lat.assign_coords(z=up.lat))",
        "lib.merge([t.assign_coords(z=1), t.rename('u').assign_coords(z=2)], compat='override')",
        "t.isel(time=obs.y[0], lat=obs.y, lon=obs.y)",
        "t.groupby(zone).first()",
        "t.groupby(zone.T).last()",
        "t.groupby_bins(zone, 2).last()",
        "t.groupby_bins(zone, 2).reduce(lambda values, axis: values.take(2, axis))",
        "cells.sortby('cell')",
        "cells.isel(cell=[3, 1, 3]).drop_duplicates('cell')",
        "cells.drop_sel(cell=[(30.0, 60.0)]) if lib is not xr else cells.drop_isel(cell=7)",
        "cells.sel(cell=[(30.0, 60.0), (5.0, 0.0)])",
        "cells.sel(lat=30.0)",
        "cells.where(cells.lat > 0).reindex_like(cells)",
        "t.rolling(time=3).construct('w').groupby(t.time.dt.floor('2D').rename('day'))"
        ".mean(['time', 'w'])",
        "t.swap_dims(time='step').resample(time='2D').cumsum().isel(step=3).drop_vars('time')"
        " if lib is not xr else t[2:4].sum('time')",
    ],
)
def test_the_result_is_xarrays(both, code):
    xr.testing.assert_allclose(both.ours(code), eval(code, both.eager))


@pytest.mark.parametrize(
    ("code", "reason"),
    [
        ("cells.reindex_like(flipped)", "different cells"),
        ("cells.reindex_like(computed(flipped))", "different cells"),
        ("cells.where(flipped.lat > 0)", "different cells"),
        ("cells.where(flipped.lat > 0, drop=True)", "different cells"),
        ("lib.where(flipped.lat > 0, cells, 0)", "different cells"),
        ("cells.weighted(abs(flipped.lat))", "different cells"),
        ("cells.isel(cell=flipped.lat > 0)", "different cells"),
        ("cells.regions((flipped.lat > 0) * 1)", "different cells"),
        ("cells.sortby(flipped.lat)", "different cells"),
        ("cells.groupby(flipped.lat.rename('band'))", "different cells"),
        ("cells.assign_coords(band=flipped.lat)", "different cells"),
        ("lib.apply_ufunc(np.add, cells, flipped.lat)", "different cells"),
        ("cells.map_blocks(np.add, [flipped.lat])", "different cells"),
        ("cells.drop_sel(cell=[7])", "cannot make this selection"),
        ("cells.reindex(cell=np.arange(24))", "before stacking"),
    ],
)
def test_stacked_cells_are_not_taken_by_position(both, code, reason):
    with pytest.raises(RequestRefused, match=reason):
        eval(code, both.lazy)


@pytest.mark.parametrize("join", ["outer", "left", "right"])
def test_dot_and_where_keep_the_common_labels_under_any_arithmetic_join(both, join):
    with xr.set_options(arithmetic_join=join):
        both.assert_same("t[:6].dot(t[2:], 'time')")
        both.assert_same("t[:6].where(t[2:] > 0.5)")


ANOMALY = "(x := {}).map_blocks(lambda block: block - block.mean(), template=x).compute()"


@pytest.mark.parametrize(
    "code",
    [
        "lib.concat([t[:3].chunk(time=-1), t[3:].chunk(time=-1)], 'time')",
        "lib.concat([t[:3].chunk(time=2), t[3:].chunk(time=2)], 'time')",
        "lib.concat([t.chunk(lat=2), 2 * t], 'run')",
        "t.chunk(time=4).coarsen(time=2).mean()",
        "t.chunk(lat=2).stack(cell=['lat', 'lon'], create_index=False)",
        "t.chunk(time=3) + t.chunk(time=4)",
    ],
)
def test_map_blocks_does_not_guess_chunks_that_a_step_has_changed(both, code):
    with pytest.raises(RequestRefused, match="Call chunk just before"):
        eval(ANOMALY.format(code), both.lazy)
    again = ANOMALY.format(f"({code}).chunk(2)")
    both.assert_same(again.removesuffix(".compute()"), again)


def test_map_blocks_cuts_where_any_operand_is_cut(both):
    code = ANOMALY.format("t.chunk(time=-1) + t.chunk(time=3)")
    both.assert_same(code.removesuffix(".compute()"), code)


def test_weights_of_regions_are_an_operand_like_any_other(both, tmp_path):
    both.run("masks = xr.concat([north, ~north], 'region').astype(float)")
    code = "t.assign_coords(crs=((), 0, {'grid_mapping_name': 'x'})).weighted(masks).mean(up.dims)"
    xr.testing.assert_allclose(both.ours(code), eval(code, both.eager))
    file = tmp_path / "masks.nc"
    gridshift.source(both.eager["masks"].rename("m")).to_netcdf(
        file, cluster=both.options["cluster"]
    )
    with xr.open_dataarray(file, chunks={}) as masks:
        t = both.lazy["t"]
        for means in (t.weighted(masks).mean(["lat", "lon"]), t.regions(masks).mean()):
            with pytest.raises(gridshift.DestinationInUse, match="the request reads it"):
                means.to_netcdf(file)


@pytest.mark.parametrize("west", [9, -2])
def test_nearest_fills_a_gap_between_tenths_as_xarray_does(west):
    x = xr.DataArray(np.arange(60.0), {"lon": (west + 0.1 * np.arange(60)).round(1)})
    x = x.where((x % 2 == 0) & (x % 10 != 4))
    ours = gridshift.source(x).interpolate_na("lon", "nearest").compute()
    xr.testing.assert_equal(ours, x.interpolate_na("lon", "nearest"))


def test_nearest_breaks_ties_of_float32_labels_as_xarray_does():
    x = xr.DataArray(np.arange(40.0), {"lon": (9 + 0.1 * np.arange(40)).astype("f4")})
    coarse = x.coarsen(lon=2).mean()
    ours = gridshift.source(x).interp_like(coarse, method="nearest").compute()
    xr.testing.assert_equal(ours, x.interp_like(coarse, method="nearest"))


@pytest.mark.parametrize("then", ["mean('lat')", "coarsen(lat=2).mean()"])
def test_a_coordinate_outlasts_a_conflict_of_earlier_operands(both, then):
    both.run("a, b, c = (t.assign_coords(z=own) for own in (t.lat, t.lat + 1, t.lon))")
    code = f"(a - b + c).{then}"
    xr.testing.assert_allclose(both.ours(code), eval(code, both.eager))


@pytest.mark.parametrize(
    "code",
    [
        "lib.Dataset({'u': a - b, 'w': b}).u",
        "(a - b).to_dataset(name='u').assign(w=b).to_dataarray()",
        "lib.concat([a - b, b], 'member')",
    ],
)
def test_a_coordinate_outlasts_the_conflict_within_another_variable_or_part(both, code):
    both.run("a, b = t.assign_coords(z=t.lat), t.assign_coords(z=t.lon)")
    assert both.ours(f"{code}.max('lat')").z.equals(eval(f"{code}.max('lat')", both.eager).z)


def test_grouped_arithmetic_repeats_a_scalar_that_a_conflict_had_removed(both):
    both.run("a, b = t.assign_coords(z=2), t.assign_coords(z=10)")
    both.run("lost = (b.groupby('time.year').min() - a.groupby('time.year')).to_dataset(name='u')")
    both.run("lost = lib.concat([lost, lost], 'member')")
    code = "a.groupby('time.day').count() - lost.groupby('time.day')"
    assert both.ours(code).z.variable.equals(eval(code, both.eager).z.variable)


def test_the_name_of_a_coordinate_that_a_conflict_has_removed_is_free(both):
    both.assert_same("(t[1] - t[0]).assign_coords(z=2).rename(z='time')")


def test_an_extreme_of_booleans_that_skips_nothing_is_boolean_unless_one_is_missing(both):
    assert both.ours("(t > 0).min('time', skipna=False)").dtype == bool
    both.assert_same("(t[[0, 7]] > 0).resample(time='D').min().min('time', skipna=False)")


def test_the_key_of_the_only_group_that_is_filled_is_a_scalar(both):
    code = "t.groupby('time.month').fillna(t.groupby('time.month').max())"
    xr.testing.assert_allclose(both.ours(code), eval(code, both.eager))


@pytest.mark.parametrize("parts", ["t[:, 2:], t[:, :2]", "t[:, :2, ::-1], t[:, 2:, ::-1]"])
def test_concatenated_cells_are_unstacked_in_xarrays_order(both, parts):
    stacked = f"[part.stack(cell=['lat', 'lon']) for part in ({parts})]"
    both.assert_same(f"lib.concat({stacked}, 'cell').unstack()")


def test_map_blocks_keeps_a_coordinate_that_its_function_adds(both):
    t, eager = both.lazy["t"].chunk(lat=2), both.eager["t"]
    assert both.compute(t.map_blocks(lambda block: block.assign_coords(height=2))).height == 2

    def zoned(block, south=0):
        return block.assign_coords(zone=(block.lat > south) * 1)

    xr.testing.assert_equal(both.compute(t.map_blocks(zoned, template=zoned(eager))), zoned(eager))
    with pytest.raises(gridshift.FunctionFailed, match="another coordinate zone"):
        both.compute(t.map_blocks(zoned, template=zoned(eager, 10)))


def test_one_cell_of_variables_with_other_dimensions_is_concatenated(new_both):
    a = xr.DataArray(np.arange(24.0).reshape(2, 3, 4), {"y": [1, 2], "z": [1, 2, 3], "x": range(4)})
    both = new_both(ds=xr.Dataset({"a": a, "b": a.T, "c": a[0].drop_vars("y")}))
    both.assert_same("lib.concat([ds.sel(y=2).sel(z=3)], 'new')")


def test_a_computed_unsigned_number_is_an_operand(new_both):
    both = new_both(ds=xr.Dataset({"n": ("cell", np.uint64([1, 2]))}))
    both.assert_same("ds.n == computed(ds.n.max())")


@pytest.mark.parametrize(
    "code",
    [
        "low.to_dataset().assign(t=low[::-1])",
        "lib.Dataset({'low': low, 'high': t.quantile([0.5, 0.9], 'time')}).isel(quantile=1)",
    ],
)
def test_variables_with_other_quantiles_are_aligned(both, code):
    both.run("low = t.quantile([0.1, 0.5], 'time')")
    both.assert_same(code)


def test_any_of_periods_of_which_some_are_empty_is_boolean(both):
    both.run("wet = t[[0, 7]].resample(time='D').min().groupby('time.day').any()")
    both.assert_same("wet.dot(wet)")
    both.run("days = t[[0, 7]].resample(time='D')")
    for code in ("days.min().all('lat')", "days.any().astype(bool)", "np.logical_not(days.any())"):
        both.assert_same(code)
        assert both.ours(code).dtype == bool


def test_a_key_may_share_labels_that_are_nan(both):
    both.run("padded = t.pad(lat=1); key = padded.lat.fillna(1).rename('key') // 30")
    both.assert_same("padded.groupby(key).max()")
    both.assert_same("padded.groupby((key * padded.lon).rename('key')).max()")


@pytest.mark.parametrize(
    "code", ["a.combine_first(b)", "lib.merge([a, b])['t']", "lib.concat([a, b], 'time')"]
)
def test_values_in_different_units_are_not_combined(both, code):
    both.run("a, b = t[:3].assign_attrs(units='1'), t[3:].assign_attrs(units='1')")
    both.assert_same(code)
    assert both.ours(code).attrs["units"] == "1"
    for other in ("okta", "%", "K"):
        both.run(f"b = b.assign_attrs(units={other!r})")
        with pytest.raises(RequestRefused, match="different units"):
            both.ours(code)
    both.run("b = b * 100")
    assert "units" not in both.ours(code).attrs


def test_a_shared_coordinate_has_the_axes_of_the_first_operand(both):
    code = "t[0].assign_coords(z=zone.T) + t.assign_coords(z=zone)"
    assert both.ours(code).z.dims == eval(code, both.eager).z.dims


def test_chunks_by_period_end_with_the_dates():
    def of_years(x):
        years = x.groupby("time.year").median("time")
        return (years - years.max("lon")).groupby((years.year % 2).rename("odd")).max().compute()

    t2m = gridshift.source("synth://?years=2001..2002&grid=2x3").t2m
    xr.testing.assert_equal(of_years(t2m.chunk(time="year")), of_years(t2m))


def test_blocks_of_one_element_without_labels_match_their_source(new_both):
    both = new_both(ds=xr.Dataset({"t": ("cell", [1.0, 2])}))
    both.assert_same("ds.t.coarsen(cell=1).max() + ds.t")


def test_stations_without_labels_meet_the_means_of_their_groups(new_both):
    both = new_both(ds=xr.Dataset({"t": ("cell", [1.0, 2, 4])}, {"zone": ("cell", [2, 1, 2])}))
    both.assert_same("ds.t.groupby('zone') - ds.t.groupby('zone').mean()")
    code = "ds.t[[1, 2, 0]] - ds.t"
    xr.testing.assert_equal(both.ours(code), eval(code, both.eager))


@pytest.mark.parametrize(
    "program",
    [
        """v = (t > 0.1).assign_coords(run=t.time.dt.day // 3).rename(lat='y').rename(time='lat')
v = v.groupby('lat').all(['lat', 'lon']).rename(run='k')
v = v.rolling(lat=4, center=True).construct('w').groupby('lat').min(['lat', 'w']) * 1.0""",
        """whole = t.assign_coords(area=up.variable)
at, again = (xr.DataArray([[0, 1]], dims=dims) for dims in (['p', 'k'], ['q', 'l']))
v = whole.isel(time=at, lon=at)
v = v.where(v == whole).isel(lon=again, time=again)""",
    ],
    ids=["seed 97055", "seed 97097"],
)
def test_a_random_program_that_lost_a_coordinate_keeps_it(both, program):
    both.run(program)
    xr.testing.assert_equal(both.ours("v"), both.eager["v"].astype(float))


@pytest.mark.parametrize(
    "code",
    [
        "x.sizes['time']",
        "int((x > 2).sum())",
        "int(x.isnull().sum())",
        "np.datetime64('now')",
        "str(np.datetime64('now'))",
    ],
)
def test_map_blocks_does_not_guess_a_coordinate_from_an_empty_block(both, code):
    with pytest.warns(UserWarning, match="leaving out the function's coordinates"):
        lazy = both.lazy["t"].map_blocks(
            lambda x: x.assign_coords(n=eval(code, {"x": x, "np": np}), height=2)
        )
    xr.testing.assert_equal(both.compute(lazy), both.eager["t"].assign_coords(height=2))


def test_the_extremes_of_grouped_windows_of_booleans_add_as_numbers(both):
    both.run("windows = (t > 0).rolling(time=1).construct('w').groupby('time.day')")
    both.run("wet = windows.max(['time', 'w'])")
    for code in ("wet + wet", "wet - wet"):
        both.assert_same(code, f"({code}).astype(float)")


def test_a_key_that_the_array_has_stays_along_time_when_its_only_group_is_filled(both):
    both.run(
        "months = (t.groupby('time.month') - t.groupby('time.month').min()).groupby('time.month')"
    )
    code = "months.fillna(months.max())"
    xr.testing.assert_allclose(both.ours(code), eval(code, both.eager))


def test_a_netcdf_file_names_no_bounds_that_a_join_has_dropped(tmp_path):
    days = np.arange(4)
    time = ("time", days, {"units": "days since 2001-01-01", "bounds": "edges"})
    edges = (("time", "two"), np.c_[days, days + 1])
    xr.Dataset({"x": ("time", days * 1.0), "edges": edges}, {"time": time}).to_zarr(tmp_path / "in")
    x = gridshift.source(tmp_path / "in").x
    gridshift.Dataset({"u": x[::2], "w": x}).to_netcdf(tmp_path / "out.nc")
    stored = xr.load_dataset(tmp_path / "out.nc", decode_cf=False)
    assert ("bounds" in stored.time.attrs) == ("edges" in stored)


def test_the_date_of_an_extreme_is_right_if_only_a_later_operand_has_bounds(tmp_path):
    def stored(name, first, units, **attrs):
        days = np.arange(3) + first
        time = ("time", days, {"units": units, **attrs})
        edges = {"edges": (("time", "two"), np.c_[days, days + 1])} if attrs else {}
        xr.Dataset({"x": ("time", [1.0, 5, 2]), **edges}, {"time": time}).to_zarr(tmp_path / name)
        return gridshift.source(tmp_path / name).x

    bare = stored("bare", 0, "days since 2001-01-01")
    bounded = stored("bounded", 366, "days since 2000-01-01", bounds="edges")
    for total in (bare + bounded, bounded + bare):
        assert total.idxmax("time").values == np.datetime64("2001-01-02")
        assert total.resample(time="YS").idxmax("time").values == np.datetime64("2001-01-02")


def test_the_scalar_of_a_squeezed_step_outlasts_a_conflict(tmp_path):
    x = xr.DataArray([1.0, 2], {"time": [0, 1], "run": ("time", [5, 6])}, "time", "x")
    x.to_zarr(tmp_path / "in")
    lazy = gridshift.source(tmp_path / "in").x
    step = lazy.isel(time=[1]).squeeze()
    assert ((step - lazy) + step).sum("time").compute().run == 6


@pytest.mark.parametrize("dtype", ["u1", "u2", "u4", "u8", "i1"])
@pytest.mark.parametrize(
    "code",
    [
        "days(x).min().diff('time')",
        "-days(x).first()",
        "days(x).max() * np.float32(0.1) == 0.3",
        "days(x + x).max() * 2**30",
        "days(x.astype('f8').astype('u2')).max() - 9",
    ],
)
def test_extremes_of_integers_are_floats_if_a_period_is_empty(code, dtype):
    time = np.array(["2001-01-01", "2001-01-02", "2001-01-04"], "M8[ns]")
    x = xr.DataArray(np.array([5, 3, 1], dtype), {"time": time})
    names = {"np": np, "days": lambda array: array.resample(time="D")}
    found = eval(code, names | {"x": gridshift.source(x)}).compute()
    xr.testing.assert_equal(found, eval(code, names | {"x": x}))


@pytest.mark.parametrize(("day", "frequency"), [("2262-04-10", "YE"), ("1677-09-23", "YS")])
def test_a_period_may_have_a_label_beyond_the_range_of_nanoseconds(day, frequency):
    x = xr.DataArray([1.0], {"time": np.array([day], "M8[ns]")})
    found = gridshift.source(x).resample(time=frequency).max().compute()
    coarse = x.assign_coords(time=x.time.astype("M8[us]"))
    xr.testing.assert_equal(found, coarse.resample(time=frequency).max())


def test_an_array_may_have_nanosecond_dates_that_are_centuries_apart():
    x = xr.DataArray([1.0, 2], {"time": np.array(["1700", "2200"], "M8[ns]")})
    found = gridshift.source(x).compute()
    xr.testing.assert_equal(found, x)
    assert found.time.dtype == x.time.dtype


def test_labels_that_repeat_are_reindexed_with_themselves():
    x = xr.DataArray([1.0, 2, 3], {"lat": [0.0, 0, 5]})
    found = gridshift.source(x).reindex(lat=x.lat.values, method="nearest").compute()
    xr.testing.assert_equal(found, x)


def test_the_nearest_text_is_an_equal_one():
    x = xr.DataArray([1.0], {"site": ["Oslo"]})
    assert gridshift.source(x).sel(site="Oslo", method="nearest").item() == 1
    with pytest.raises(RequestRefused, match="text has no nearest"):
        gridshift.source(x).sel(site="Bergen", method="nearest").item()


def test_a_netcdf_file_joins_periods_and_steps_before_1582(tmp_path):
    time = xr.date_range("0850-12-20", periods=40, freq="6h", calendar="standard")
    xr.DataArray(np.arange(40.0), {"time": time}, name="x").to_zarr(tmp_path / "in")
    x = gridshift.source(tmp_path / "in").x
    both = gridshift.Dataset({"weekly": x.resample(time="7D").max(), "x": x})
    both.to_netcdf(tmp_path / "out.nc")
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "out.nc")[[*both]], both.compute())


@pytest.mark.parametrize(
    "code",
    ["x.sel(Time='2020-06-02')", "x.resample(Time='D').max()", "x.groupby('Time.hour').max()"],
)
def test_assigned_times_take_the_place_of_auxiliary_ones(code, tmp_path):
    times = xr.date_range("2020-06-01", periods=9, freq="6h")
    wrf = xr.DataArray(np.arange(9.0), {"XTIME": ("Time", times.shift(1))}, "Time", "x")
    wrf.to_netcdf(tmp_path / "in.nc")
    found, expected = (
        eval(code, {"x": x.assign_coords(Time=times)})
        for x in (gridshift.source(tmp_path / "in.nc").x, wrf)
    )
    xr.testing.assert_equal(found.compute(), expected)


def test_a_weighted_sum_has_no_units():
    t = gridshift.source("synth://?years=2019..2019&grid=2x3").t2m
    area = xr.DataArray(np.ones((2, 3)), {"lat": t.lat, "lon": t.lon}, attrs={"units": "m2"})
    for weighted in (t.weighted(area), t.regions(area.expand_dims("region"), weights=area)):
        assert weighted.mean().attrs["units"] == "K"
        assert "units" not in weighted.sum().attrs


def test_standard_dates_have_weeks_whatever_their_epoch(tmp_path):
    x = xr.DataArray(np.arange(20.0), {"time": xr.date_range("2019", periods=20)}, name="x")
    days = x.time.dt.day + 200_000
    stored = x.assign_coords(time=("time", days.values, {"units": "days since 1471-05-25"}))
    stored.to_zarr(tmp_path / "in")
    found = gridshift.source(tmp_path / "in").x.resample(time="W").max().compute()
    first = xr.open_zarr(tmp_path / "in").time.dt.strftime("%Y-%m-%d").values[0]
    expected = x.assign_coords(time=xr.date_range(first, periods=20)).resample(time="W").max()
    xr.testing.assert_equal(found, expected)
