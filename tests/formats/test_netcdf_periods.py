"""Which requests may add their periods to the files of another, under one `NAME_{year}.nc`."""

import os
import shutil
import struct
import zlib

import numpy as np
import pytest
import xarray as xr

import gridshift
from support.data.archives import weather, write

OTHER = "not known to be computed in the same way"


@pytest.fixture
def source(tmp_path):
    return write(weather(1096), tmp_path / "in.zarr", {"time": 100})


@pytest.fixture
def add(source, cluster, tmp_path):
    """Writes what `compute` makes of the variable and of one year of it."""

    def add(compute, year, source=source, **options):
        t2m = gridshift.source(source).t2m
        result = compute(t2m, t2m.sel(time=year))
        result.to_netcdf(tmp_path / "out/p_{year}.nc", cluster=cluster.location, **options)

    return add


@pytest.fixture
def refuse(add, tmp_path):
    """Like `add`, for a request that must be refused and leave the folder as it is."""

    def refuse(*request, **options):
        before = {file: file.read_bytes() for file in (tmp_path / "out").iterdir()}
        with pytest.raises(gridshift.DestinationInUse, match=OTHER) as refusal:
            add(*request, **options)
        assert {file: file.read_bytes() for file in (tmp_path / "out").iterdir()} == before
        return str(refusal.value)

    return refuse


def replace_source(source, data):
    shutil.rmtree(source)
    write(data, source, {"time": 100})


def maxima(_, year):
    return year.resample(time="YS").max()


def days_above(threshold):
    return lambda _, year: (year > threshold).resample(time="YS").sum()


def anomalies(base):
    return lambda t2m, year: year - t2m.sel(time=base).mean("time")


def maxima_in(**box):
    return lambda t2m, year: maxima(t2m, year.isel(box))


def maxima_of(months):
    return lambda t2m, year: maxima(t2m, year.sel(time=year["time"].dt.month.isin(months)))


def in_units(units):
    return lambda _, year: year.assign_attrs(units=units)


def scaled(block, factor=1):
    return block * factor


def in_blocks(version, **kwargs):
    function = gridshift.function(scaled, version=version)
    return lambda _, year: year.map_blocks(function, kwargs=kwargs)


def reduced_by(function):
    return lambda _, year: year.resample(time="YS").reduce(function)


def in_year(compute):
    """Computes from the whole variable, and only then selects the year."""
    return lambda t2m, year: compute(t2m).sel(time=str(year.indexes["time"][0].year))


LOOPS = {
    "anomalies": anomalies("2019"),
    "rolling": lambda _, year: year.rolling(time=5).mean(),
    "season": lambda _, year: year.sel(time=year["time"].dt.month.isin([6, 7])).mean("lat"),
    "maximum of a season": maxima_of([1, 2, 12]),
    "five days": lambda _, year: year.resample(time="5D").max(),
    "no leap days": lambda _, year: year.convert_calendar("noleap"),
    "360 days": lambda _, year: maxima(_, year.convert_calendar("360_day", align_on="date")),
    "stretched": lambda _, year: maxima(_, year.convert_calendar("360_day", align_on="year")),
    "all leap": lambda _, year: maxima(_, year.convert_calendar("all_leap", missing=np.nan)),
    "cftime": lambda _, year: year.convert_calendar("proleptic_gregorian", use_cftime=True),
    "own mean": lambda _, year: year - year.mean("time"),
    "own mean and a fixed one": lambda t2m, year: (year - year.mean("time")) / t2m.std("time"),
    "differences": lambda _, year: year.diff("time"),
    "cumulative": lambda _, year: year.cumsum("time"),
    "title": lambda _, year: year.assign_attrs(title=f"Since {year['time'].values[0]}"),
    "selected last": in_year(lambda t2m: t2m.cumsum("time").resample(time="MS").max()),
    "by month": lambda t2m, year: year.groupby("time.month") - t2m.groupby("time.month").mean(),
    "reduce": lambda *given: reduced_by(gridshift.function(np.nanmax, version="1"))(*given),
    "map_blocks": in_year(lambda t2m: in_blocks("1", factor=2)(t2m, t2m)),
}


@pytest.mark.parametrize("name", LOOPS)
def test_a_loop_over_the_years_fills_a_pattern_and_can_be_run_again(add, tmp_path, name):
    for year in ("2020", "2019", "2021", "2020"):
        add(LOOPS[name], year)
    assert sorted(os.listdir(tmp_path / "out")) == ["p_2019.nc", "p_2020.nc", "p_2021.nc"]


STEP_BY_STEP = {
    "regrid": lambda _, years: years.regrid(45),
    "members": lambda _, years: gridshift.concat([years, years + 1], "member"),
}


@pytest.mark.parametrize("name", STEP_BY_STEP)
def test_one_year_may_follow_several(add, tmp_path, name):
    add(STEP_BY_STEP[name], slice("2019", "2020"))
    add(STEP_BY_STEP[name], "2021")
    assert len(os.listdir(tmp_path / "out")) == 3


def test_a_loop_over_the_months_fills_a_pattern(source, cluster, tmp_path):
    for month in ("2020-01", "2020-02"):
        request = (f"--sel=time={month}", "--by=month", "--reduce=max")
        cluster.run(source, tmp_path / "out/p_{year}-{month}.nc", *request)
    assert sorted(os.listdir(tmp_path / "out")) == ["p_2020-01.nc", "p_2020-02.nc"]


def test_the_mean_of_several_years_is_a_baseline_that_stays(add, refuse):
    add(LOOPS["own mean"], slice("2019", "2020"))
    refuse(LOOPS["own mean"], "2021")


def test_python_adds_a_year_to_the_command_lines(add, source, cluster, tmp_path):
    request = ("--var=t2m", "--sel=time=2019", "--by=year", "--reduce=max")
    cluster.run(source, tmp_path / "out/p_{year}.nc", *request)
    add(maxima, "2020")


PAIRS = {
    "threshold": (days_above(280), days_above(285)),
    "baseline": (anomalies("2019"), anomalies("2021")),
    "region": (maxima_in(lat=slice(2)), maxima_in(lat=slice(3))),
    "whole baseline": (anomalies("2019"), lambda t2m, year: year - t2m.mean("time")),
    "one step": tuple(lambda t2m, year, at=at: year - t2m.isel(time=at) for at in (0, 1)),
    "calendar": (LOOPS["no leap days"], lambda _, year: year.convert_calendar("all_leap")),
    "alignment": (LOOPS["360 days"], LOOPS["stretched"]),
    "units": (in_units("K"), in_units("degC")),
    "season": (maxima_of([6, 7, 8]), maxima_of([1, 2, 12])),
    "season and year": (maxima, maxima_of([6, 7, 8])),
    "lag": tuple(lambda _, year, lag=lag: year - year.shift(time=lag) for lag in (1, 2)),
    "start of a sum": (LOOPS["cumulative"], in_year(lambda t2m: t2m.cumsum("time"))),
    "ends of a window": (LOOPS["rolling"], in_year(lambda t2m: t2m.rolling(time=5).mean())),
}


@pytest.mark.parametrize("name", PAIRS)
def test_another_computation_adds_no_period(add, refuse, name):
    add(PAIRS[name][0], "2019")
    for mode in (None, "w"):
        assert "such as p_2019.nc" in refuse(PAIRS[name][1], "2020", mode=mode)


def test_the_means_of_other_hours_add_no_period(add, refuse, source):
    def at_hour(hour):
        return lambda _, year: year.sel(time=year["time"].dt.hour == hour).resample(time="D").mean()

    replace_source(source, weather(2192, freq="12h"))
    for year in ("2019", "2020"):
        add(at_hour(12), year)
    refuse(at_hour(0), "2021")


def test_a_function_continues_only_its_own_version_and_arguments(add, refuse):
    def of_all_years(version, factor):
        return in_year(lambda t2m: in_blocks(version, factor=factor)(t2m, t2m))

    add(of_all_years("1", 2), "2019")
    refuse(of_all_years("2", 2), "2020")
    refuse(of_all_years("1", 3), "2020")


def test_a_function_without_a_version_continues_only_a_named_series(add, refuse):
    add(reduced_by(np.nanmax), "2019", series="maxima")
    refuse(reduced_by(np.nanmax), "2020")
    add(reduced_by(np.nanmax), "2020", series="maxima")


def median(values, axis):
    return np.median(values, axis)


def whole_baseline(block):
    return block - block.mean("time")


def versioned(function):
    return gridshift.function(function, version="1")


GROWING = {
    "mean": lambda t2m: t2m - t2m.mean("time"),
    "by month": lambda t2m: t2m.groupby("time.month") - t2m.groupby("time.month").mean(),
    "reduce": lambda t2m: t2m - t2m.reduce(versioned(median), "time"),
    "map_blocks": lambda t2m: t2m.chunk(time=-1).map_blocks(versioned(whole_baseline)),
    "one period": lambda t2m: t2m - t2m.resample(time="100YS").mean().isel(time=0, drop=True),
    "made of one": lambda t2m: t2m / (t2m - t2m.mean("time")).sel(time="2019").max("time"),
}


@pytest.mark.parametrize("name", GROWING)
def test_a_baseline_that_has_grown_with_its_source_adds_no_period(add, refuse, source, name):
    replace_source(source, weather(1096).sel(time=slice("2020")))
    for year in ("2019", "2020"):
        add(in_year(GROWING[name]), year)
    replace_source(source, weather(1096))
    refuse(in_year(GROWING[name]), "2021")


def warm_days(convention):
    base = slice("2019", "2019")
    return lambda t2m: gridshift.climate.tx90p(t2m, base, convention=convention, skipna=True)


def anomaly_of_an_index(t2m):
    hottest = gridshift.climate.txx(t2m, skipna=True)
    return hottest - hottest.sel(time="2019").mean("time")


FIXED = {
    "maxima": lambda t2m: maxima(t2m, t2m),
    "xclim": warm_days("xclim"),
    "climdex": warm_days("climdex"),
    "mask": lambda t2m: t2m - t2m.sel(time=t2m["time"].dt.year == 2019).mean("time"),
    "index": anomaly_of_an_index,
}


@pytest.mark.parametrize("name", FIXED)
def test_a_source_that_has_grown_adds_a_year_if_its_baseline_has_not(add, source, tmp_path, name):
    replace_source(source, weather(1096).sel(time=slice("2020")))
    add(in_year(FIXED[name]), "2020")
    replace_source(source, weather(1096))
    add(in_year(FIXED[name]), "2021")
    assert sorted(os.listdir(tmp_path / "out")) == ["p_2020.nc", "p_2021.nc"]


def test_the_same_request_leaves_no_year_with_the_baseline_of_a_longer_source(add, refuse, source):
    add(LOOPS["own mean"], slice(None))
    replace_source(source, weather(1096).sel(time=slice("2020", "2021")))
    refuse(LOOPS["own mean"], slice(None), mode="w")


def test_a_source_whose_grid_has_changed_adds_no_period(add, refuse, source):
    def mean_of_the_area(_, year):
        return year.mean(["lat", "lon"])

    add(mean_of_the_area, "2019")
    replace_source(source, weather(1096).isel(lon=slice(1, None)))
    refuse(mean_of_the_area, "2020")


def summer_by_months(_):
    return lambda _, own: own - own.sel(time=own["time"].dt.month.isin([6, 7, 8])).mean("time")


@pytest.mark.parametrize(
    "baseline",
    [
        lambda year: anomalies(slice(f"{year}-06", f"{year}-08")),
        lambda year: anomalies(slice(f"{year - 1}-12", f"{year}-02")),
        summer_by_months,
    ],
    ids=["summer", "winter", "by months"],
)
def test_a_loop_whose_baseline_is_a_part_of_each_year(add, refuse, baseline):
    for year in (2020, 2021):
        add(baseline(year), str(year))
    refuse(anomalies(slice("2019-03", "2019-05")), "2019")


def test_a_file_that_was_named_in_full_is_a_period_too(add, refuse, source, cluster, tmp_path):
    cluster.run(source, tmp_path / "out/p_2019.nc", "--var=t2m", "--sel=time=2019")
    refuse(maxima, "2020")
    add(lambda _, year: year, "2020")


def one_year(folder, year):
    return write(weather(1096).sel(time=year), folder / year, {"time": 100})


def test_each_year_may_come_from_a_source_of_its_own_in_a_named_series(add, refuse, tmp_path):
    add(maxima, "2019", one_year(tmp_path, "2019"), series="model A")
    next_year = (maxima, "2020", one_year(tmp_path, "2020"))
    assert "is named 'model A'" in refuse(*next_year)
    refuse(*next_year, series="model B")
    add(*next_year, series="model A")
    with xr.open_mfdataset(f"{tmp_path}/out/p_*.nc") as joined:
        np.testing.assert_array_equal(joined.t2m, maxima(None, weather(1096).t2m)[:2])


def test_two_names_keep_equal_recipes_apart(add, refuse):
    add(maxima, "2019", series="model A")
    refuse(maxima, "2020", series="model B")


def test_a_series_without_a_name_is_continued_by_the_name_in_the_refusal(add, refuse, tmp_path):
    add(maxima, "2019")
    next_year = (maxima, "2020", one_year(tmp_path, "2020"))
    add(*next_year, series=refuse(*next_year, series="new").split("'")[-2])


def test_a_named_series_may_have_a_value_for_each_year(add, tmp_path):
    for year, co2 in {"2019": 411.5, "2020": 414.25}.items():
        add(lambda _, own, co2=co2: own * co2, year, series="forcing")
        expected = weather(1096).t2m.sel(time=year) * co2
        assert xr.load_dataset(tmp_path / f"out/p_{year}.nc").t2m.equals(expected)


def test_the_command_line_joins_two_sources_only_in_a_named_series(cluster, tmp_path):
    def run(year, *options, dest="p_{year}-{month}.nc", status=0):
        source = f"synth://?years=2019..2020&grid=2x3&seed={year}"
        request = (f"--sel=time={year}", "--by=month", "--reduce=max", *options)
        return cluster.run(source, tmp_path / dest, *request, status=status)

    run(2019, "--series=mixed")
    assert "--series" in run(2020, status=2)["error"]
    run(2020, "--series=mixed")
    assert "is for NetCDF" in run(2020, "--series=mixed", dest="p.zarr", status=2)["error"]


def as_of_0_6_0(file):
    """Gives `file` a trailer with two hashes, and without an origin."""
    netcdf = file.read_bytes()[:-52]
    trailer = struct.pack("<16s32sI", b"gridshift result", b"1" * 32, zlib.crc32(netcdf))
    file.write_bytes(netcdf + trailer)


@pytest.mark.parametrize(
    "change", [as_of_0_6_0, lambda file: xr.load_dataset(file).to_netcdf(file)]
)
def test_files_without_an_origin_get_more_periods_only_on_request(add, refuse, tmp_path, change):
    add(maxima, "2019")
    change(tmp_path / "out/p_2019.nc")
    assert "is named 'unknown'" in refuse(maxima, "2020")
    add(maxima, "2020", series="unknown")


def test_a_file_of_0_6_0_is_written_again_only_with_its_values(add, tmp_path):
    add(maxima, "2019")
    as_of_0_6_0(tmp_path / "out/p_2019.nc")
    with pytest.raises(gridshift.DestinationInUse, match="other values of t2m"):
        add(days_above(280), "2019")
    add(maxima, "2019")
    add(maxima, "2020")


OTHER_VALUES = "other values of a baseline or a mask, such as p_2020.nc"
BASELINES = {
    "mean": anomalies("2019"),
    "by month": lambda t2m, year: (
        year.groupby("time.month") - t2m.sel(time="2019").groupby("time.month").mean()
    ),
    "one step": lambda t2m, year: year - t2m.isel(time=0),
    "percentile": in_year(warm_days("xclim")),
}


@pytest.mark.parametrize("name", BASELINES)
def test_a_base_period_that_was_corrected_adds_no_period(add, source, tmp_path, name):
    add(BASELINES[name], "2020")
    corrected = weather(1096)
    corrected["t2m"][:365] += 1
    replace_source(source, corrected)
    with pytest.raises(gridshift.DestinationInUse, match=OTHER_VALUES):
        add(BASELINES[name], "2021")
    assert not (tmp_path / "out/p_2021.nc").exists()

    # A correction of the new year alone leaves the baseline as it was.
    corrected = weather(1096)
    corrected["t2m"][731:] += 1
    replace_source(source, corrected)
    add(BASELINES[name], "2021")
    assert sorted(tmp_path.glob("out/p_*")) == [tmp_path / f"out/p_202{n}.nc" for n in (0, 1)]


@pytest.mark.parametrize("name", ["threshold.zarr", "threshold.nc"])
def test_a_stored_threshold_continues_a_series_only_with_its_values(add, tmp_path, name):
    def add_with(quantile, year, **options):
        threshold = weather(1096).t2m.quantile(quantile, "time").drop_vars("quantile").to_dataset()
        (threshold.to_netcdf if name.endswith("nc") else threshold.to_zarr)(path, mode="w")
        add(days_above(gridshift.source(path).t2m), year, **options)

    path = tmp_path / name
    add_with(0.9, "2020")
    with pytest.raises(gridshift.DestinationInUse, match=OTHER_VALUES) as refusal:
        add_with(0.95, "2021")
    add_with(0.9, "2021")
    add_with(0.95, "2019", series=str(refusal.value).split("'")[-2])
