"""Everyday code whose labels or names the engine holds otherwise than xarray does."""

import datetime

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift

pytestmark = pytest.mark.filterwarnings("ignore")

TIME = xr.date_range("1999-12-01", "2001-01-31", freq="30D")
X = xr.DataArray(
    np.random.default_rng(0).random((TIME.size, 2, 4)),
    {"time": TIME, "lat": [-10.0, 20], "lon": [0.0, 90, 180, 270]},
    name="x",
).assign_coords(area=("lon", [1.0, 2, 3, 4]))


@pytest.fixture
def both(new_both):
    """`model` has the days of `era` in another calendar."""
    both = new_both(era=X.to_dataset(), model=(X**2).convert_calendar("noleap").to_dataset())
    both.run("x, y = era.x, model.x")
    return both


def assert_same_with_coordinates(both, code):
    xr.testing.assert_allclose(both.ours(code), eval(code, both.eager))


@pytest.mark.parametrize(
    "code",
    [
        "np.multiply(np.cos(np.deg2rad(x.lat)), x)",
        "lib.where(x.lat > 0, x, 0).isel(lat=1)",
        "lib.where(x.area > 2, x, 0)",
        "lib.where(x.area > 2, x, 0).mean()",
    ],
)
def test_a_result_may_have_the_name_of_a_coordinate(both, code):
    assert_same_with_coordinates(both, code)
    assert eval(code, both.lazy).name == eval(code, both.eager).name


def test_a_store_keeps_a_coordinates_name_for_the_coordinate(both, cluster, tmp_path):
    north = eval("lib.where(x.lat > 0, x, 0)", both.lazy)
    assert list(north.to_zarr(tmp_path / "north", cluster=cluster.location)) == ["lat_values"]
    assert "lat" in north.max("lat").to_zarr(tmp_path / "max", cluster=cluster.location).data_vars


@pytest.mark.parametrize(
    "code",
    [
        "x.quantile([0.1, 0.9], 'time').sel(quantile=0.1) - x.quantile(0.5, 'time')",
        "x.quantile([0.1, 0.9], 'time').sel(quantile=0.1) - x.quantile(0.1, 'time')",
        "x.quantile([0.1], 'time').isel(quantile=0) - x.quantile([0.5], 'time').isel(quantile=0)",
        "x.isel(time=0) - x.resample(time='YS').mean().isel(time=0)",
        "x.isel(time=0) - x.resample(time='MS').mean().isel(time=0)",
        "x.isel(time=-1) - y.isel(time=-1)",
        "x.groupby('time.year').max().isel(year=0)"
        " - x.sel(time='2000').groupby('time.year').max().isel(year=0)",
        "x.groupby('time.month').max().isel(month=0)"
        " - x.isel(time=[4, 6]).groupby('time.month').max().isel(month=0)",
        "x.assign_coords(lat=[1, 2]).isel(lat=0) - x.assign_coords(lat=[3, 4]).isel(lat=0)",
        "x.isel(lat=1).max('time') - y.isel(lat=1).max('time')",
        "x.sel(lat=20) - x.isel(lat=1)",
        "x.sel(lon=90, drop=True) - x.sel(lon=180)",
        "x.sel(lat=20, drop=True) - x.sel(lat=20)",
        "(a := x.sel(lat=20) - x.isel(lat=1)) - x.isel(lat=0) + a",
        "era.assign(a=x.sel(lat=20) - x.isel(lat=1)).sel(lat=-10)",
        "x.sel(lat=20).weighted(x.isel(lat=1)).mean('time')",
        "x.sel(lat=20).weighted(x.isel(lat=0)).mean('time')",
        "x.sel(lat=20).weighted(x.isel(lat=0)).sum('time')",
        "lib.corr(x, x.isel(lon=1), 'time')",
        "era.assign(south=x.isel(lat=0, drop=True)).quantile(0.9, 'lat').south",
    ],
)
def test_a_selected_label_stays_exactly_where_the_operands_agree(both, code):
    assert_same_with_coordinates(both, code)


@pytest.mark.parametrize(
    "code",
    [
        "x.groupby('time.month') > x.groupby('time.month').quantile([0.9]).sel(quantile=0.9)",
        "x.groupby('time.year').max().sel(year=2000) - y.groupby('time.year').max().sel(year=2000)",
        "x - x.groupby('time.year').max().sel(year=2000)",
        "x.groupby('time.year').max().sel(year=2000) - x.isel(time=3)",
        "x.groupby('time.year').max().sel(year=2000.2, method='nearest')",
        "(x - x.groupby('time.year').max().sel(year=2000)).groupby('time.year').max().max('year')",
        "(x - (m := x.groupby('time.year').max()).sel(year=2000)).max('time') - m.sel(year=2001)",
        "x - (m := x.groupby('time.year').max()).sel(year=2000) - m.sel(year=2001)",
        "(x.groupby('time.season') - x.groupby('time.season').mean()).isel(time=2) - x",
        "(x.groupby('time.month') - x.groupby('time.month').quantile(0.9)) - x.quantile(0, 'time')",
    ],
)
def test_a_selected_level_or_year_of_a_groupby_labels_the_result(both, code):
    assert set(eval(code, both.lazy).coords) == set(eval(code, both.eager).coords)
    assert_same_with_coordinates(both, code)


@pytest.mark.parametrize(
    "code",
    [
        "x.sel(lat=20).quantile(0.5, 'time')",
        "x.polyfit('time', 1)",
        "((s := x.sel(lat=20).groupby('time.month')) - s.mean()).max('time')",
        "x.weighted(x.isel(lon=1)).mean('time')",
        "era.assign(a=x.sel(lon=90) - x.isel(lon=1)).isel(lon=0)",
    ],
)
def test_a_result_has_just_the_auxiliary_coordinates_that_xarray_keeps(both, code):
    assert set(both.ours(code).coords) == set(eval(code, both.eager).coords)


def test_a_store_has_no_label_that_was_dropped(both, cluster, tmp_path):
    both.run("anomaly = x.sel(lat=20) - x.isel(lat=1) - x.sel(lat=-10, drop=True)")
    both.lazy["anomaly"].to_zarr(tmp_path / "out", cluster=cluster.location)
    assert -10 not in xr.open_zarr(tmp_path / "out").coords.get("lat", [])


@pytest.mark.parametrize("dim", ["lat", "time"])
def test_an_agreed_label_is_no_dimension_of_the_stored_result(both, cluster, tmp_path, dim):
    both.run(f"ds = era.assign(a=x.isel({dim}=-1) + x.isel({dim}={X.sizes[dim] - 1}))")
    both.lazy["ds"].to_zarr(tmp_path / "out", cluster=cluster.location)
    xr.testing.assert_equal(xr.open_zarr(tmp_path / "out"), both.eager["ds"])
    tree = both.ours("lib.DataTree.from_dict({'group': ds})")
    xr.testing.assert_equal(tree["group"].to_dataset(), both.eager["ds"])


def test_a_netcdf_file_has_an_agreed_date(both, cluster, tmp_path):
    both.run("last = y.isel(time=-1) + y.isel(time=y.sizes['time'] - 1)")
    both.lazy["last"].to_netcdf(tmp_path / "out.nc", cluster=cluster.location)
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "out.nc").x, both.eager["last"])


@pytest.mark.parametrize(
    ("step", "lat"), [(" - x.isel(lat=0)", None), (".weighted(x.isel(lat=0)).mean('time')", 20)]
)
def test_a_variable_without_the_dimension_brings_no_other_label_into_a_dataset(both, step, lat):
    code = f"era.assign(zonal=x.mean('lat')).sel(lat=20){step}"
    assert both.ours(code).coords.get("lat") == lat
    assert_same_with_coordinates(both, code)


@pytest.fixture
def points(new_both):
    """Points along `lat`, which `b` lacks."""
    days = xr.date_range("2000", periods=2)
    variables = {"a": (("time", "lat"), np.eye(2)), "b": ("time", [1.0, 2.0])}
    both = new_both(ds=xr.Dataset(variables, {"time": days, "lat": [10.0, 20.0]}))
    both.run("at = xr.DataArray([1, 0], dims='lat')")
    return both


@pytest.mark.parametrize("step", ["[['b']]", ".cumsum('lat').b"])
def test_points_label_a_variable_that_gets_their_dimension_from_them(points, step):
    assert_same_with_coordinates(points, f"ds.isel(lat=at, time=at){step}")


@pytest.mark.parametrize("step", ["it.a + it.b", "it - it.b", "it.assign(c=2 * it.b)"])
def test_a_variable_that_gets_its_dimension_from_points_can_rejoin_its_dataset(points, step):
    assert_same_with_coordinates(points, f"ds.isel(lat=at, time=at).pipe(lambda it: {step})")


def test_variables_with_and_without_the_dimension_of_their_points_share_a_group(points):
    tree = points.ours("lib.DataTree.from_dict({'points': ds.isel(lat=at, time=at)})")
    expected = eval("ds.isel(lat=at, time=at)", points.eager)
    xr.testing.assert_equal(tree["points"].to_dataset(), expected)


def test_a_variable_has_the_coordinates_of_its_points_along_a_dimension_that_it_lacked(points):
    points.run("stations = at.rename(lat='station')")
    assert "lat" in eval("ds.isel(lat=stations, time=stations).b", points.lazy).coords


@pytest.mark.parametrize(
    "code",
    [
        "first - x",
        "first - x.isel(time=0)",
        "first - x.isel(time=1)",
        "first - x.resample(time='YS').mean()",
        "first - x.mean('time')",
        "(first - x).mean('time')",
        "(first - x).groupby('time.month').max()",
    ],
)
def test_a_scalar_coordinate_gives_way_to_the_dimension_of_another_source(both, code):
    both.lazy["first"], both.eager["first"] = gridshift.source(X.isel(time=0)), X.isel(time=0)
    assert_same_with_coordinates(both, code)


@pytest.mark.parametrize(("height", "labels"), [(2.0, ["height"]), (10.0, [])])
def test_a_variable_is_not_labelled_with_the_height_of_another(cluster, tmp_path, height, labels):
    tas, wind = (gridshift.source(X.assign_coords(height=own)) for own in (2.0, height))
    means = gridshift.Dataset({"tas": tas, "wind": wind}).mean(["time", "lon"])
    means.to_netcdf(tmp_path / "means.nc", cluster=cluster.location)
    assert set(xr.load_dataset(tmp_path / "means.nc").wind.coords) == {"lat", *labels}


@pytest.mark.parametrize(("at", "labels"), [(0, ["lat"]), (1, [])])
def test_a_variable_is_not_labelled_with_the_selection_of_another(both, at, labels):
    both.lazy["south"] = gridshift.source(X.isel(lat=0).rename("south"))
    merged = both.ours(f"lib.merge([x.isel(lat={at}).mean(), south.mean()])")
    assert list(merged.south.coords) == labels


def test_the_years_of_two_calendars_are_the_same_labels(both):
    assert_same_with_coordinates(
        both, "x.groupby('time.year').mean() - y.groupby('time.year').mean()"
    )


@pytest.mark.parametrize(
    "at",
    [pd.Timedelta("6h"), np.timedelta64(1, "D"), slice(datetime.timedelta(hours=5), None), "6h"],
    ids=repr,
)
def test_a_lead_time_is_selected_by_a_duration(cluster, at):
    steps = pd.to_timedelta([0, 6, 12, 24], "h")
    forecast = xr.DataArray(np.arange(8.0).reshape(4, 2), {"step": steps, "lat": [1, 2]})
    ours = gridshift.source(forecast).sel(step=at).compute(cluster=cluster.location)
    xr.testing.assert_equal(ours, forecast.sel(step=at))


def test_idxmax_gives_the_labels_that_were_assigned(both):
    # On one cluster, so that neither may be served from the cached result of another.
    for labels in ("x.lon", "(x.lon + 180) % 360 - 180", "[5, 3, 1, 7]"):
        both.assert_same(f"x.assign_coords(lon={labels}).idxmax('lon')")
    both.assert_same("x.assign_coords(time=np.arange(x.time.size)).idxmin('time')")
    both.assert_same("x.assign_coords(time=x.time + np.timedelta64(1, 'h')).idxmax('time')")


def test_labels_may_be_assigned_with_their_dimension(both):
    assert_same_with_coordinates(both, "x.assign_coords(lat=('lat', [1, 2], {'units': 'm'}))")
    with pytest.raises(gridshift.RequestRefused, match="cannot assign 'lat'"):
        both.ours("x.assign_coords(lat=('lon', [1, 2]))")


@pytest.mark.parametrize(
    ("array", "reason"),
    [
        (X.assign_coords(time=TIME.tz_localize("UTC")), "time zone"),
        (X.stack(cell=("lat", "lon")), "cell is stacked"),
        (X.groupby_bins("lon", 2).mean(), "intervals"),
    ],
)
def test_labels_that_only_pandas_has_are_refused(both, array, reason):
    for use in (gridshift.source, both.lazy["x"].__mul__):
        with pytest.raises(gridshift.RequestRefused, match=reason):
            use(array)
