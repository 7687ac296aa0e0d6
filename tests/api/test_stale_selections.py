"""A request is not run on a source that has lost the labels or the units that it was made from."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from support import gridshift as cli

SELECTIONS = {
    "list": lambda x: x.sel(time=["2011-01-02", "2011-01-05", "2011-01-06"]),
    "mask that keeps all": lambda x: x.sel(time=x.time.dt.year == 2011),
    "one label": lambda x: x.sel(time="2011-01-02T05", method="pad"),
    "positions": lambda x: x.isel(time=np.flatnonzero(x.time.dt.day % 2)),
    "sorted": lambda x: x.sortby("time", ascending=False),
    "groups": lambda x: x.groupby((x.time.dt.day % 2).rename("odd")).mean(),
    "blocks": lambda x: x.map_blocks(lambda block: 0 * block + block.time.dt.year, template=x),
}


def add_year(folder, year):
    labels = {"time": xr.date_range(str(year), periods=8), "lat": [1.0, 2.0, 3.0]}
    values = xr.DataArray(float(year), labels, ("time", "lat"), "x")
    values.to_netcdf(folder / f"{year}.nc")


@pytest.mark.parametrize("name", SELECTIONS)
def test_an_earlier_file_does_not_shift_a_selection(name, tmp_path, cluster):
    add_year(tmp_path, 2011)
    source = gridshift.source(tmp_path / "*.nc")
    largest = [(SELECTIONS[name](source.x) + 1).max(), SELECTIONS[name](source).max()]
    assert largest[0].compute(cluster=cluster.location) == 2012

    add_year(tmp_path, 2010)
    for lazy in largest:
        with pytest.raises(gridshift.RequestRefused, match="labels of time have changed"):
            lazy.compute(cluster=cluster.location)


@pytest.mark.parametrize("at", ["2011-01-02", slice("2011-01-02", "2011-01-03")], ids=str)
def test_a_selection_by_xarray_keeps_its_dates(at, tmp_path, cluster):
    def store(start, days):
        dates = xr.date_range(start, periods=days)
        values = xr.DataArray(dates.day, {"time": dates}, name="x").expand_dims(lat=2)
        values.to_zarr(tmp_path / "in", mode="w")

    store("2011-01-01", 5)
    least = gridshift.source(xr.open_zarr(tmp_path / "in").x.sel(time=at)).min()
    store("2011-01-01", 6)
    assert least.compute(cluster=cluster.location) == 2

    store("2011-01-02", 6)
    with pytest.raises(gridshift.RequestRefused, match="labels of time have changed"):
        least.compute(cluster=cluster.location)


def three_days(path, start, **how):
    dates = xr.date_range(start, periods=3)
    values = xr.DataArray(dates.year * 1.0, {"time": dates}, name="x").expand_dims(lat=2)
    values.chunk(time=1).to_zarr(path, **how)


def test_a_selection_by_xarray_that_kept_all_dates_takes_in_no_new_ones(tmp_path, cluster):
    three_days(tmp_path / "in", "2011-12-29")
    year = gridshift.source(xr.open_zarr(tmp_path / "in").x.sel(time="2011"))
    year.mean("time").to_zarr(tmp_path / "out", cluster=cluster.location)
    three_days(tmp_path / "in", "2012-01-01", append_dim="time")
    assert year.max().compute(cluster=cluster.location) == 2011
    assert (year + 1).sizes["time"] == 3
    job = year.mean("time").submit(tmp_path / "out", cluster=cluster.location)
    assert (job.result().x == 2011).all()
    assert job.status().sub_shuffles_reused == 1

    three_days(tmp_path / "in", "2012-01-01", mode="w")
    with pytest.raises(gridshift.RequestRefused, match="labels of time have changed"):
        year.max().compute(cluster=cluster.location)


def test_a_saved_plan_of_a_selection_that_kept_all_dates_takes_in_no_new_ones(tmp_path, cluster):
    three_days(source := tmp_path / "in", "2011-12-29")
    year = gridshift.source(xr.open_zarr(source).x.sel(time="2011"))
    year.max("time").plan().save(tmp_path / "plan")
    three_days(source, "2012-01-01", append_dim="time")
    cluster.run(source, tmp_path / "out", f"--plan={tmp_path / 'plan'}")
    assert (xr.open_zarr(tmp_path / "out").x == 2011).all()


def test_a_saved_plan_is_refused_once_its_positions_mean_other_dates(tmp_path, cluster):
    add_year(tmp_path, 2011)
    SELECTIONS["list"](gridshift.source(tmp_path / "*.nc").x).max().plan().save(tmp_path / "plan")
    run = ["run", tmp_path / "*.nc", "--plan", tmp_path / "plan", "--cluster", cluster.location]
    cli(*run, tmp_path / "before")
    assert xr.open_zarr(tmp_path / "before").x == 2011

    # The archive keeps its length.
    (tmp_path / "2011.nc").unlink()
    add_year(tmp_path, 2012)
    assert "labels of time have changed" in cli(*run, tmp_path / "after", status=2)["error"]
    assert not (tmp_path / "after").exists()


def test_files_outside_an_earlier_selection_change_nothing(tmp_path, cluster):
    add_year(tmp_path, 2011)
    least = SELECTIONS["list"](gridshift.source(tmp_path / "*.nc").x.sel(time="2011")).min()
    add_year(tmp_path, 2010)
    assert least.compute(cluster=cluster.location) == 2011


@pytest.mark.parametrize("first", [1, 4])
@pytest.mark.parametrize("at", [[0, 2], 0, slice(2)])
def test_positions_in_variables_with_different_labels_count_the_joined_ones(
    at, first, tmp_path, cluster
):
    add_year(tmp_path, 2011)
    x, loaded = gridshift.source(tmp_path / "*.nc").x, xr.load_dataarray(tmp_path / "2011.nc")
    ours, theirs = (
        lib.Dataset({"all": own, "late": own.isel(time=slice(first, None))}).isel(time=at)
        for lib, own in ((gridshift, x), (xr, loaded))
    )
    xr.testing.assert_equal(ours.compute(cluster=cluster.location), theirs)


def test_a_selection_along_another_dimension_takes_in_the_new_file(tmp_path, cluster):
    add_year(tmp_path, 2011)
    least = gridshift.source(tmp_path / "*.nc", time_gaps="recurring").x.sel(lat=[3.0, 1.0]).min()
    add_year(tmp_path, 2010)
    assert least.compute(cluster=cluster.location) == 2010


def store_days(path, value, units):
    labels = {"time": xr.date_range("2011", periods=365)}
    days = xr.DataArray(np.full(365, value), labels, "time", "x", {"units": units})
    days.to_netcdf(path)


def test_an_index_does_not_keep_the_threshold_of_other_units(tmp_path, cluster):
    store_days(file := tmp_path / "days.nc", 303.0, "K")
    x = gridshift.source(file).x
    earlier = gridshift.climate.su(x)
    assert earlier.compute(cluster=cluster.location) == 365

    store_days(file, 30.0, "degC")
    in_kelvin = x.map_blocks(lambda block: block + 273.15 * (block.units == "degC"), template=x)
    for lazy in (earlier, gridshift.climate.su(x), in_kelvin):
        with pytest.raises(gridshift.RequestRefused, match="units from K to degC"):
            lazy.compute(cluster=cluster.location)
    assert x.max().compute(cluster=cluster.location) == 30
    assert gridshift.climate.su(gridshift.source(file).x).compute(cluster=cluster.location) == 365


@pytest.mark.parametrize("is_own_source", [True, False])
def test_a_saved_plan_of_an_index_runs_only_on_its_units(tmp_path, cluster, is_own_source):
    store_days(file := tmp_path / "days.nc", 303.0, "K")
    store_days(other := tmp_path / "other.nc", 0.0, "K")
    days = gridshift.climate.su(gridshift.source(file).x)
    if not is_own_source:
        days = (gridshift.source(other).x.max() + days).rename("su")
    days.plan().save(plan := tmp_path / "plan.json")
    source, options = file if is_own_source else other, ["--cluster", cluster.location]
    cli("run", source, tmp_path / "kelvin", "--plan", plan, *options)
    assert gridshift.open(tmp_path / "kelvin").su == 365

    store_days(file, 303.0, "kelvin")
    cli("run", source, tmp_path / "spelled out", "--plan", plan, *options)
    assert gridshift.open(tmp_path / "spelled out").su == 365

    store_days(file, 30.0, "degC")
    refused = cli("run", source, tmp_path / "celsius", "--plan", plan, *options, status=2)
    assert "has the units `degC`, and the plan was made for `K`" in refused["error"]
    assert not (tmp_path / "celsius").exists()


INDICES = {"su": "K", "txx": "K", "cdd": "mm/d", "rx5day": "mm/d", "sdii": "mm/d"}


@pytest.mark.parametrize("skipna", [False, True])
@pytest.mark.parametrize("name", INDICES)
def test_an_index_is_refused_once_its_source_has_other_days(name, skipna, tmp_path, cluster):
    store_days(file := tmp_path / "days.nc", 303.0, INDICES[name])
    index = getattr(gridshift.climate, name)(gridshift.source(file).x, skipna=skipna)
    xr.load_dataarray(file).isel(time=slice(0, 40, 1 + skipna)).to_netcdf(file)
    with pytest.raises(gridshift.RequestRefused, match="labels of time have changed"):
        index.compute(cluster=cluster.location)


@pytest.mark.parametrize(
    ("options", "first", "last", "calendar", "expected"),
    [
        ({}, "2012-01-01T12", "2013-12-31T12", "standard", [366, 365]),
        ({}, "1850", "1850-12-30", "360_day", [360]),
        ({}, "2011", "2012-12-30", "standard", None),
        ({}, "2011-01-02", "2011-12-31", "standard", None),
        ({}, "2011-07-01", "2012-06-30", "standard", None),
        ({"freq": "QE"}, "2012-04-01", "2012-09-30", "noleap", [91, 92]),
        ({"freq": "QE"}, "2012-04-01", "2012-10-31", "noleap", None),
        ({"skipna": True}, "2011-12-30", "2012-01-03", "standard", [2, 3]),
    ],
    ids=str,
)
def test_a_saved_plan_of_an_index_runs_on_other_whole_periods(
    options, first, last, calendar, expected, tmp_path, cluster
):
    store_days(file := tmp_path / "days.nc", 303.0, "K")
    gridshift.climate.su(gridshift.source(file).x, **options).plan().save(tmp_path / "plan")
    time = xr.date_range(first, last, calendar=calendar)
    xr.DataArray(303.0, {"time": time}, ["time"], "x", {"units": "K"}).to_netcdf(file)
    run = ["run", file, tmp_path / "su", "--plan", tmp_path / "plan", "--cluster", cluster.location]
    if expected:
        cli(*run)
        assert gridshift.open(tmp_path / "su").su.values.tolist() == expected
    else:
        assert "begin or end within a period" in cli(*run, status=2)["error"]


def test_an_index_is_refused_once_its_source_has_lost_most_of_its_base(tmp_path, cluster):
    store_days(file := tmp_path / "days.nc", 303.0, "mm/d")
    wet = gridshift.climate.r95ptot(gridshift.source(file).x, slice("2011", "2011"), skipna=True)
    xr.load_dataarray(file).isel(time=slice(40)).to_netcdf(file)
    with pytest.raises(gridshift.RequestRefused, match="labels of time have changed"):
        wet.compute(cluster=cluster.location)


def test_a_saved_plan_of_an_index_counts_no_hours_as_days(tmp_path, cluster):
    store_days(file := tmp_path / "days.nc", 303.0, "K")
    gridshift.climate.su(gridshift.source(file).x).plan().save(plan := tmp_path / "plan.json")
    four_a_day = xr.load_dataarray(file).drop_encoding().resample(time="6h").pad()
    four_a_day.to_netcdf(hours := tmp_path / "hours.nc")
    options = ["--plan", plan, "--cluster", cluster.location]
    refused = cli("run", hours, tmp_path / "su", *options, status=2)
    assert "labels of time have changed" in refused["error"]


def test_a_result_is_not_rounded_to_the_type_that_its_source_once_had(tmp_path, cluster):
    store_days(file := tmp_path / "days.nc", np.float32(1), "K")
    largest = gridshift.source(file).x.max()
    assert largest.dtype == "float32"
    store_days(file, 0.1, "K")
    assert largest.compute(cluster=cluster.location).item() == 0.1
