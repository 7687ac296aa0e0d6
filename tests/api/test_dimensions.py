"""Which dimensions and labels an array has after each step, and which variables a step changes."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def both(new_both):
    """`era` is six-hourly over parts of three years, and `land` is a source without time."""
    time = xr.date_range("1999-12-01", "2001-01-31", freq="6h")
    dims, labels = ("time", "lat", "lon"), {"lat": [1, 2, 3], "lon": [1, 2, 3, 4]}
    t = np.random.default_rng(0).random((time.size, 3, 4))
    lsm = np.broadcast_to(np.arange(12.0).reshape(3, 4) % 2, t.shape)
    era = xr.Dataset({"t": (dims, t), "lsm": (dims, lsm)}, {"time": time, **labels})
    both = new_both(era=era, land=xr.Dataset({"mask": (dims[1:], lsm[0])}, labels))
    both.run("daily = era.t.resample(time='D').max()")
    return both


@pytest.mark.parametrize(
    "code",
    [
        "(land.mask * era.t.sel(time='2000') * land.mask).isel(time=[3, 9]).mean('time')",
        "((m := lib.merge([land, era]).sel(time='2000')).t * m.mask).max()",
        "land.mask * era.t.sel(time='2000-01-05T06')",
        "era.t.isel(lat=[0, 0, 1]).sel(lat=1).max()",
    ],
)
def test_one_label_keeps_its_dimension_exactly_where_xarray_does(both, code):
    both.assert_same(code)


@pytest.mark.parametrize(
    "code",
    [
        "daily.sel(time=daily.time.dt.month.isin([1, 7]))",
        "(daily.groupby('time.month').mean() - daily.groupby('time.month'))",
    ],
)
def test_idxmax_of_selected_periods_is_their_date(both, code):
    both.assert_same(f"{code}.idxmax('time')")


@pytest.mark.parametrize("code", ["{0} - {0}.mean('time')", "{0}.diff('time')"])
def test_periods_in_chunks_of_a_year_can_be_opened(both, code):
    by_year = "era.t.chunk(time='year').resample(time='D').max()"
    both.assert_same(code.format(by_year), code.format("daily"))


@pytest.mark.parametrize(
    "code",
    [
        "(era.t - era.t.isel(time=0)).sel(time=track.time, lat=track.lat, lon=track.lon)",
        "(era.t.isel(time=5) - era.t.isel(time=0)).sel(lat=track.lat, lon=track.lon)",
        "(era.t - era.t.isel(lat=0)).isel(lon=xr.DataArray([3, 0, 1], dims='lat'))",
    ],
)
def test_points_may_lie_along_a_dimension_that_an_operand_has_dropped(both, code):
    places = {"lat": ("time", [1, 2, 3, 3]), "lon": ("time", [4, 3, 1, 2])}
    both.eager["track"] = both.lazy["track"] = xr.Dataset(
        places, {"time": both.eager["era"].time[1:5]}
    )
    both.assert_same(code)


@pytest.mark.parametrize(
    "code",
    [
        "era.t.isel(time=9).map_blocks(lambda x, y: x - y.mean('time'), [held])",
        "years.isel(year=1).map_blocks(lambda x, y: x - y.mean('time'), [held])",
        "lib.apply_ufunc(lambda x, y: x - y.mean(-1), years, held, input_core_dims=[[], ['time']])",
    ],
)
def test_an_argument_in_memory_has_all_of_a_dimension_that_the_lazy_ones_have_lost(both, code):
    both.eager["held"] = both.lazy["held"] = both.eager["era"].t.isel(time=slice(4)).load()
    both.run("years = era.t.groupby('time.year').max()")
    both.assert_same(code)


@pytest.mark.parametrize(
    "code",
    [
        "era.t.quantile([0.1, 0.9], 'time').sel(quantile=0.9).quantile(0.2, 'lat')",
        "era.t.quantile([0.1, 0.9], 'time').sel(quantile=0.9).quantile([0.2, 0.4], 'lat')",
        "(daily - daily.groupby('time.month').max().sel(month=7)).groupby('time.month').min()",
    ],
)
def test_a_reduction_replaces_a_selected_label_of_the_same_name(both, code):
    both.assert_same(code)
    assert eval(code, both.lazy).coords.equals(eval(code, both.eager).coords)


@pytest.mark.parametrize("reduction", ["sum('lat')", "quantile([0.2, 0.4], 'lat')"])
def test_a_variable_is_not_reduced_along_a_dimension_that_it_has_lost(both, reduction):
    both.run("ds = era.assign(row=era.t.where(era.t > 0.5).isel(lat=0, drop=True))")
    both.assert_same(f"ds.isel(time=slice(4)).{reduction}")


def test_a_variable_without_its_time_is_static_in_a_dataset(both):
    both.run("ds = era.assign(lsm=era.lsm.isel(time=0, drop=True))")
    monthly = both.ours("ds.resample(time='MS').mean()")
    assert "lsm" not in monthly or monthly.lsm.notnull().all()
    both.assert_same("ds.sel(time='2000-06')")
    both.assert_same("ds.mean()")


@pytest.mark.parametrize(
    "code", ["ds.fillna(0)", "ds.isnull().sum('time')", "ds.resample(time='7D').mean()", "ds.late"]
)
def test_steps_on_a_dataset_see_the_joined_labels(both, code):
    both.run("ds = lib.Dataset({'all': daily, 'late': daily.isel(time=slice(3, None))})")
    both.assert_same(code)


@pytest.mark.parametrize("step", ["cumsum('year')", "isel(year=0)"])
def test_a_step_along_year_leaves_a_variable_along_time_as_it_is(both, step):
    both.run("ds = lib.Dataset({'yearly': daily.groupby('time.year').mean(), 'daily': daily})")
    both.assert_same(f"ds.{step}[['daily']]")


def test_arithmetic_in_place_changes_the_dataset_too(both):
    both.run("t = era['t']; t -= 273; t *= 2; era['lsm'] += 1")
    both.run("for own in era.data_vars.values(): own /= 4")
    both.assert_same("t.mean('time')")
    both.assert_same("era.mean('time')")


@pytest.mark.parametrize(
    "statements",
    [
        "other = era[['t']]; other -= 273",
        "era -= 273",
        "other = t.rename('celsius'); other -= 273",
        "other = era.assign(twice=t * 2); other['t'] -= 273",
        "other = lib.merge([t]); other['t'] -= 273",
        "other = t.isel({}); other -= 273",
        "other = era.isel(lat=0); other['series'] -= 273",
        "era['t'] = t * 2; t -= 273",
    ],
)
def test_arithmetic_in_place_reaches_what_it_does_with_dask(both, statements):
    both.run("era['series'] = era.t.max(['lat', 'lon'])")
    both.eager["era"] = both.eager["era"].chunk()
    both.run(f"t = era['t']; {statements}")
    both.assert_same("lib.merge([t.rename('taken'), era[['t', 'series']]]).max('time')")


@pytest.mark.parametrize("code", ["ds * 2", "ds.max()", "ds.fillna(0)"])
def test_variables_with_different_years_can_be_joined(new_both, code):
    months = xr.date_range("2000", periods=30, freq="MS")
    both = new_both(era=xr.Dataset({"t": ("time", np.arange(30.0))}, {"time": months}))
    both.run("years = era.t.groupby('time.year').mean()")
    both.run("ds = lib.Dataset({'all': years, 'early': years.isel(year=slice(2))})")
    both.assert_same(code)


@pytest.mark.parametrize("coords", [{}, {"height": ("site", [5, 6, 7])}])
def test_an_indexer_labels_a_dimension_that_has_no_labels(new_both, coords):
    both = new_both(ds=xr.Dataset({"x": ("site", [1.0, 2, 3])}, coords))
    both.assert_same("ds.x.isel(site=xr.DataArray([2, 0], {'site': [10, 20]}))")


@pytest.mark.parametrize(
    "then",
    [
        "",
        ".sel(site=[20, 10])",
        ".sel(site=30)",
        ".isel(site=xr.DataArray([2, 1], dims='point'))",
        ".cumsum('site')",
    ],
)
def test_an_indexers_labels_stand_beside_the_other_coordinates(new_both, then):
    both = new_both(ds=xr.Dataset({"x": ("site", [1.0, 2, 3, 4])}, {"z": ("site", [5, 6, 7, 8])}))
    code = "ds.x.isel(site=xr.DataArray([3, 1, 3], {'site': [10, 20, 30]}))" + then
    xr.testing.assert_equal(both.ours(code), eval(code, both.eager))


def test_points_may_lie_along_the_years_of_a_groupby(both):
    both.run("at = xr.DataArray([0, 0], dims='year')")
    both.assert_same("era.t.groupby('time.year').max().isel(year=at, lat=at + 1)")


def test_a_list_of_one_quantile_is_a_dimension(both):
    both.assert_same("era.t.quantile([0.9], 'time').sel(quantile=[0.9])")
    both.assert_same("era.t.quantile([0.9], 'time').isel(quantile=0)")
    with pytest.raises(gridshift.RequestRefused, match="does not match"):
        both.ours("era.t.quantile([0.9], 'time') - era.t.quantile([0.1, 0.9], 'time')")


def test_a_number_is_no_label_of_dates(both):
    with pytest.raises(gridshift.RequestRefused, match="dates"):
        both.ours("era.t.sel(time=slice(365, 3649))")


def test_a_period_of_pandas_selects_its_own_span_or_is_refused(cluster):
    halves = xr.date_range("2020-03-04", periods=48, freq="30min")
    x = gridshift.source(xr.DataArray(np.arange(48), {"time": halves}))
    hour = x.sel(time=pd.Period("2020-03-04 06:00", "h"))
    assert hour.compute(cluster=cluster.location).values.tolist() == [12, 13]
    assert x.sel(time=pd.Period("2020")).size == 48
    assert x.sel(time=pd.Period("2020-03-04 06:00", "30min")).dims == ()
    assert x.sel(time=pd.Period("2020-03-04 06:00", "6h")).size == 12
    assert x.sel(time=slice(pd.Period("2020-03-04 06:00", "6h"), None)).size == 36

    days = xr.DataArray(0, {"time": xr.date_range("2019", "2021")}, ["time"])
    x, others = gridshift.source(days), [days[::-1], days.convert_calendar("noleap")]
    for frequency in ("Y-JUN", "3M", "Q", "W"):
        period = pd.Period("2020-03-04", frequency)
        expected = xr.date_range(period.start_time, period.end_time)
        assert x.sel(time=period).indexes["time"].equals(expected)
    for other in others:
        with pytest.raises(gridshift.RequestRefused, match="first and last dates"):
            gridshift.source(other).sel(time=period)


def test_six_digits_are_a_year_and_a_month(new_both):
    time = xr.date_range("1999", periods=120, freq="MS", calendar="noleap")
    both = new_both(ds=xr.Dataset({"x": ("time", np.arange(120.0))}, {"time": time}))
    both.assert_same("ds.x.sel(time=slice('1999', '200012'))")


def test_float32_keys_are_selected_in_their_own_precision(new_both):
    ds = xr.Dataset({"x": ("lat", [1.0, 2, 3])}, {"lat": np.float32([0, 0.1, 0.2])})
    new_both(ds=ds).assert_same("ds.x.groupby('lat').mean().sel(lat=slice(0, 0.1))")


def test_assign_keeps_the_order_of_the_datasets_labels(both):
    both.run("ds = era.isel(lat=[2, 1, 0]).assign(part=era.t.isel(lat=[0, 1]))")
    both.assert_same("ds.isel(lat=0).mean('time')")


def test_assign_refuses_other_periods_than_the_datasets(both):
    with pytest.raises(gridshift.RequestRefused, match="labels along time"):
        both.ours("era.resample(time='MS').max().assign(daily=daily)")


def test_an_anomaly_may_be_named_like_its_key(both):
    anomaly = "(daily.groupby('time.month') - daily.groupby('time.month').mean())"
    both.assert_same(f"{anomaly}.rename('month')", anomaly)


def test_a_first_dimension_without_labels_can_be_written_as_netcdf(new_both, cluster, tmp_path):
    ds = xr.Dataset(
        {"x": (("cell", "time"), np.eye(2))}, {"time": xr.date_range("2000", periods=2)}
    )
    lazy = new_both(ds=ds).lazy["ds"].x.groupby(["time.dayofyear", "time.year"]).min()
    (path,) = lazy.to_netcdf(tmp_path / "out.nc", cluster=cluster.location)
    np.testing.assert_array_equal(xr.load_dataset(path).x.squeeze(), np.eye(2))


@pytest.mark.parametrize(
    ("code", "words"),
    [
        ("era.t.isin(np.arange(2000))", "isin takes"),
        ("sum(era.t.isel(lat=0) for _ in range(2000)).plan()", "too many steps"),
        ("era.t.isel(lat=[0, 0, 1]).differentiate('lat')", "repeats a label"),
        ("lib.Dataset({'a': era.t.isel(lat=[0, 0]), 'b': era.t}).mean()", "cannot be joined"),
    ],
)
def test_what_has_no_answer_here_is_refused(both, code, words):
    with pytest.raises(gridshift.RequestRefused, match=words):
        eval(code, both.lazy)


def test_a_climatology_to_the_left_of_a_comparison_gives_xarrays_order(both):
    code = "era.t.groupby('time.month').mean().max('lat') >= era.t.groupby('time.month')"
    assert eval(code, both.lazy).dims == eval(code, both.eager).dims


@pytest.mark.parametrize(
    "code",
    [
        "ds.b > ds",
        "ds.groupby('time.month') - clim",
        "clim >= ds.groupby('time.month')",
        "ds.groupby('time.month').fillna(clim)",
        "clim.to_dataset(name='b') == ds.b.groupby('time.month')",
        "np.add(clim, ds.groupby('time.month'))",
        "np.add(clim, ds.b.groupby('time.month')).to_dataset(name='b')",
    ],
)
def test_the_variables_of_a_dataset_have_xarrays_order(new_both, code):
    ones, time = np.ones((2, 2, 2)), xr.date_range("2000", periods=2, freq="MS")
    variables = {"a": (("lat", "time", "lon"), ones), "b": (("lon", "lat", "time"), ones)}
    both = new_both(ds=xr.Dataset(variables | {"c": (("lon", "lat"), ones[0])}, {"time": time}))
    both.run("clim = ds.a.groupby('time.month').mean()")
    ours, theirs = both.ours(code), eval(code, both.eager)
    assert [ours[name].dims for name in theirs] == [theirs[name].dims for name in theirs]


@pytest.mark.parametrize(
    ("code", "level"),
    [("high.z - low.z", None), ("(high.z - low.z).max()", None), ("high.z - same.z", 500)],
)
def test_sources_at_two_levels_give_a_result_without_one(new_both, code, level):
    field = xr.Dataset({"z": ("lat", [1.0, 2])}, {"lat": [0, 1]})
    levels = {"high": 500, "low": 850, "same": 500.0}
    both = new_both(**{name: field.assign_coords(level=at) for name, at in levels.items()})
    assert both.ours(code).coords.get("level") == level


def test_variables_with_a_coordinate_of_text_can_be_joined(both):
    both.run("key = xr.DataArray(['a', 'b', 'a'], {'lat': [1, 2, 3]}, name='zone')")
    both.run("zones = land.mask.groupby(key).max()")
    both.run("part = land.mask.isel(lat=[0, 1]).groupby(key[:2]) - zones")
    both.assert_same("lib.Dataset({'part': part, 'all': land.mask})")


def test_text_and_numbers_along_one_dimension_are_refused(both, cluster, tmp_path):
    both.run("key = xr.DataArray(['a', 'b', 'a'], {'lat': [1, 2, 3]}, name='lon')")
    code = "lib.Dataset({'zones': land.mask.max('lon').groupby(key).max(), 't': era.t})"
    with pytest.raises(gridshift.RequestRefused, match="cannot be joined"):
        both.ours(code)
    with pytest.raises(gridshift.RequestRefused, match="cannot be joined"):
        eval(code, both.lazy).to_zarr(tmp_path / "out", cluster=cluster.location)


def test_variables_in_two_calendars_cannot_be_joined(new_both, tmp_path):
    def series(start, calendar):
        time = xr.date_range(start, periods=2, calendar=calendar)
        return xr.Dataset({"x": ("time", [1.0, 2])}, {"time": time})

    both = new_both(a=series("2000", "noleap"), b=series("2001", "360_day"))
    with pytest.raises(gridshift.RequestRefused, match="calendars"):
        both.ours("lib.Dataset({'a': a.x, 'b': b.x}).isel(time=[0, 3])")
    with pytest.raises(gridshift.RequestRefused, match="calendars"):
        eval("lib.Dataset({'a': a.x, 'b': b.x})", both.lazy).to_netcdf(tmp_path / "out.nc")


def test_years_that_are_numbers_may_stand_beside_those_of_a_groupby(both):
    both.run("years = era.t.groupby('time.year').max()")
    both.run("weights = xr.DataArray(years.year.values * 1.0, {'year': years.year.values})")
    both.assert_same("lib.Dataset({'weighted': years * weights, 'plain': years})")


@pytest.mark.parametrize(
    "code",
    [
        "ds.x - ds.x.isel(lon=0)",
        "ds.x - computed(ds.x).assign_coords(level=850)",
        "ds.x - computed(ds.x)",
        "ds.x - computed(ds.x.isel(lon=0, drop=True)).assign_coords(level=850)",
        "ds.where(ds.x.isel(lon=1) > 0)",
        "ds.x - other.x",
        "ds.x.groupby('area') - computed(ds.x.groupby('area').max()).assign_coords(level=850)",
        "(ds.x - ds.x.isel(lon=0)).isel(lon=1) * 2",
        "(ds.x - ds.x.isel(lon=0)) + ds.x",
    ],
)
def test_a_coordinate_about_which_operands_disagree_is_dropped(new_both, code):
    coords = {"lon": [0, 1], "area": ("lon", [5, 6]), "height": ("lon", [2, 2]), "level": 500}
    ds = xr.Dataset({"x": ("lon", [1.0, 2])}, coords)
    both = new_both(ds=ds, other=ds.assign_coords(area=("lon", [5, 7])))
    assert set(both.ours(code).coords) == set(eval(code, both.eager).coords)


def test_a_selected_step_cannot_be_resampled(both):
    with pytest.raises(gridshift.RequestRefused, match="no dimension `time`"):
        both.ours("era.t.isel(time=0).resample(time='D').max()")


def test_points_along_the_time_of_another_source_can_be_resampled(new_both):
    time = xr.date_range("2000", periods=2, calendar="noleap")
    ds = xr.Dataset({"x": (("time", "lon"), np.eye(2, 3))}, {"time": time, "lon": [1, 2, 3]})
    both = new_both(ds=ds, static=ds.max("time"))
    both.run("steps, cells = (xr.DataArray(at, dims='time') for at in ([0, 1], [0, 2]))")
    both.run("track = (static.x + ds.x.isel(lon=0)).isel(time=steps, lon=cells)")
    both.assert_same("track.resample(time='D').min()")
