"""Which requests may add their periods to the files of another, under one `NAME_{year}.nc`."""

import functools
import os
import shutil
import struct
import sys
import types
import zlib

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from support.data.archives import weather, write


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    return write(weather(1096), tmp_path_factory.mktemp("daily") / "in.zarr", {"time": 100})


@pytest.fixture
def add(source, cluster, tmp_path):
    """Writes what `compute` makes of the variable and of one year of it."""

    def add(compute, year, source=source):
        t2m = gridshift.source(source).t2m
        result = compute(t2m, t2m.sel(time=year))
        result.to_netcdf(tmp_path / "out/p_{year}.nc", cluster=cluster.location)

    return add


def maxima(_, year):
    return year.resample(time="YS").max()


def days_above(threshold):
    return lambda _, year: (year > threshold).resample(time="YS").sum()


def anomalies(base):
    return lambda t2m, year: year - t2m.sel(time=base).mean("time")


def maxima_in(**box):
    return lambda t2m, year: maxima(t2m, year.isel(box))


def in_blocks(function, **kwargs):
    return lambda _, year: year.map_blocks(function, kwargs=kwargs)


def in_units(units):
    return lambda _, year: year.assign_attrs(units=units)


def weighted_by_month_length(_, year):
    monthly = year.resample(time="MS").mean()
    return monthly * monthly["time"].dt.days_in_month


@pytest.mark.parametrize(
    "compute",
    [
        anomalies("2019"),
        weighted_by_month_length,
        lambda _, year: year.rolling(time=5).mean(),
        lambda _, year: year.sel(time=year["time"].dt.month.isin([6, 7, 8])).mean(["lat", "lon"]),
        lambda _, year: year.resample(time="YS").reduce(np.nanmax),
        lambda _, year: year - year.mean("time"),
        lambda t2m, year: (year - year.mean("time")) / t2m.std("time"),
        lambda _, year: year.assign_attrs(title=f"Since {year['time'].values[0]}"),
        lambda _, year: year.map_blocks(lambda block: block * 2),
    ],
    ids=["anomalies", "weights", "rolling", "season", "function", "own", "both", "title", "lambda"],
)
def test_a_loop_over_the_years_fills_a_pattern(add, tmp_path, compute):
    for year in ("2020", "2019"):
        add(compute, year)
    assert sorted(os.listdir(tmp_path / "out")) == ["p_2019.nc", "p_2020.nc"]


def test_the_mean_of_several_years_is_a_baseline_that_stays(add):
    add(lambda _, years: years - years.mean("time"), slice("2019", "2020"))
    with pytest.raises(gridshift.DestinationInUse, match="another way"):
        add(lambda _, years: years - years.mean("time"), "2021")


def test_python_adds_a_year_to_the_command_lines(add, source, cluster, tmp_path):
    request = ("--var=t2m", "--sel=time=2019", "--by=year", "--reduce=max")
    cluster.run(source, tmp_path / "out/p_{year}.nc", *request)
    add(maxima, "2020")


def test_each_year_may_come_from_a_source_of_its_own(add, tmp_path):
    for year in ("2019", "2020"):
        add(maxima, year, write(weather(1096).sel(time=year), tmp_path / year, {"time": 100}))
    with xr.open_mfdataset(f"{tmp_path}/out/p_*.nc") as joined:
        np.testing.assert_array_equal(joined.t2m, maxima(None, weather(1096).t2m)[:2])


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (days_above(280), days_above(285)),
        (anomalies("2019"), anomalies("2021")),
        (maxima_in(lat=slice(2)), maxima_in(lat=slice(3))),
        (anomalies("2019"), lambda t2m, year: year - t2m.mean("time")),
        (in_blocks(lambda block: block * 2), in_blocks(lambda block: block * 3)),
        (in_units("K"), in_units("degC")),
    ],
    ids=["threshold", "baseline", "region", "whole baseline", "edited function", "units"],
)
def test_another_computation_adds_no_period(add, tmp_path, first, second):
    add(first, "2019")
    with pytest.raises(gridshift.DestinationInUse, match=r"another way, such as p_2019\.nc"):
        add(second, "2020")
    assert os.listdir(tmp_path / "out") == ["p_2019.nc"]


def test_the_same_request_leaves_no_year_with_the_baseline_of_a_longer_source(cluster, tmp_path):
    def rewrite(years, compute, name):
        write(weather(1096).sel(time=years), source := tmp_path / "in.zarr", {"time": 100})
        compute(gridshift.source(source).t2m).to_netcdf(tmp_path / name, cluster=cluster.location)
        shutil.rmtree(source)

    def from_own_mean(t2m):
        return t2m - t2m.mean("time")

    for years in (slice("2019", "2021"), slice("2020", "2021")):
        rewrite(years, lambda t2m: t2m - t2m.sel(time="2020").mean("time"), "fixed_{year}.nc")
    for year in ("2019", "2020", "2019"):
        rewrite(year, from_own_mean, "each_{year}.nc")
    rewrite(slice("2019", "2021"), from_own_mean, "moving_{year}.nc")
    with pytest.raises(gridshift.DestinationInUse, match="lacks, such as moving_2019"):
        rewrite(slice("2020", "2021"), from_own_mean, "moving_{year}.nc")


def decorated(function):
    return functools.wraps(function)(lambda block: function(block))


def as_object(function):
    return type("Model", (), {"__call__": function})()


@pytest.mark.parametrize(
    "wrap",
    [decorated, as_object, lambda function: as_object(function).__call__],
    ids=["decorator", "object", "method"],
)
def test_an_edited_function_adds_no_period_however_it_is_wrapped(add, wrap):
    for year in ("2019", "2020"):
        add(in_blocks(wrap(lambda *given: given[-1] * 2)), year)
    with pytest.raises(gridshift.DestinationInUse, match="another way"):
        add(in_blocks(wrap(lambda *given: given[-1] * 3)), "2021")


def test_an_edited_function_under_vectorize_adds_no_period(add):
    def by_cell(function):
        return lambda _, year: gridshift.apply_ufunc(np.vectorize(function), year)

    for year in ("2019", "2020"):
        add(by_cell(lambda value: value * 2), year)
    with pytest.raises(gridshift.DestinationInUse, match="another way"):
        add(by_cell(lambda value: value * 3), "2021")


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
def test_a_loop_whose_baseline_is_a_part_of_each_year(add, baseline):
    for year in (2020, 2021):
        add(baseline(year), str(year))
    with pytest.raises(gridshift.DestinationInUse, match="another way"):
        add(anomalies(slice("2019-03", "2019-05")), "2019")


@pytest.mark.parametrize(
    "change",
    [lambda data: data + 2, lambda data: data.assign_coords(lon=data.lon + 0.3)],
    ids=["warmer", "another grid"],
)
def test_another_model_adds_no_period(add, tmp_path, change):
    add(maxima, "2019")
    with pytest.raises(gridshift.DestinationInUse, match=r"in\.zarr, with other values"):
        add(maxima, "2020", write(change(weather(1096)), tmp_path / "other", {"time": 100}))
    assert os.listdir(tmp_path / "out") == ["p_2019.nc"]


def test_a_file_that_was_named_in_full_is_a_period_too(add, source, cluster, tmp_path):
    cluster.run(source, tmp_path / "out/p_2019.nc", "--var=t2m", "--sel=time=2019")
    with pytest.raises(gridshift.DestinationInUse, match="another way"):
        add(maxima, "2020")


def test_the_command_line_tells_two_models_apart(cluster, tmp_path):
    for year, status in ((2019, 0), (2020, 2)):
        source = f"synth://?years=2019..2020&grid=2x3&seed={year}"
        request = (f"--sel=time={year}", "--by=month", "--reduce=max")
        outcome = cluster.run(source, tmp_path / "p_{year}-{month}.nc", *request, status=status)
    assert "with other values" in outcome["error"]


def test_a_longer_copy_of_the_source_adds_a_period(add, tmp_path):
    add(maxima, "2019", write(weather(1096).sel(time="2019"), tmp_path / "first", {"time": 100}))
    add(maxima, "2020")
    packed = {"t2m": {"dtype": "i2", "scale_factor": 0.01, "add_offset": 280, "_FillValue": -32768}}
    weather(1096).to_netcdf(tmp_path / "packed.nc", encoding=packed)
    add(maxima, "2021", tmp_path / "packed.nc")


def test_a_source_that_has_grown_adds_a_year_to_the_anomalies_of_an_index(add, tmp_path):
    def anomaly(t2m, year):
        hottest = gridshift.climate.txx(t2m, skipna=True)
        return hottest.sel(time=year["time"].values[:1]) - hottest.sel(time="2019").mean("time")

    shorter = weather(1096).sel(time=slice("2020"))
    add(anomaly, "2020", write(shorter, tmp_path / "shorter", {"time": 100}))
    add(anomaly, "2021")
    assert sorted(os.listdir(tmp_path / "out")) == ["p_2020.nc", "p_2021.nc"]


@pytest.mark.parametrize("name", ["shorter", "longer"])
def test_a_baseline_that_has_grown_with_its_source_adds_no_period(add, tmp_path, name):
    def anomaly(t2m, year):
        return (t2m - t2m.mean("time")).sel(time=str(year["time"].dt.year.values[0]))

    shorter = weather(1096).sel(time=slice("2020"))
    add(anomaly, "2019", write(shorter, tmp_path / "shorter", {"time": 100}))
    add(anomaly, "2020", tmp_path / "shorter")
    shutil.rmtree(tmp_path / name, ignore_errors=True)
    with pytest.raises(gridshift.DestinationInUse, match="computed in another way"):
        add(anomaly, "2021", write(weather(1096), tmp_path / name, {"time": 100}))


def warm_days(convention):
    base = slice("2019", "2019")
    return lambda t2m, _: gridshift.climate.tx90p(t2m, base, convention=convention, skipna=True)


def from_masked_base(t2m, _):
    return t2m - t2m.sel(time=t2m["time"].dt.year == 2019).mean("time")


def in_year(compute):
    return lambda t2m, year: compute(t2m, year).sel(time=slice(*year.indexes["time"][[0, -1]]))


@pytest.mark.parametrize(
    "compute",
    [warm_days("xclim"), warm_days("climdex"), from_masked_base],
    ids=["xclim", "climdex", "mask"],
)
def test_a_source_that_has_grown_adds_a_year_if_its_baseline_has_not(add, tmp_path, compute):
    shorter = weather(1096).sel(time=slice("2020"))
    add(in_year(compute), "2020", write(shorter, tmp_path / "shorter", {"time": 100}))
    add(in_year(compute), "2021")
    assert sorted(os.listdir(tmp_path / "out")) == ["p_2020.nc", "p_2021.nc"]


def test_a_baseline_that_is_made_of_one_that_has_grown_adds_no_period(add, tmp_path):
    def scaled(t2m, year):
        return year / (t2m - t2m.mean("time")).sel(time="2019").max("time")

    add(scaled, "2020", write(weather(1096).sel(time=slice("2020")), tmp_path / "a", {"time": 100}))
    with pytest.raises(gridshift.DestinationInUse, match="computed in another way"):
        add(scaled, "2021")


def one_year(folder, year, offset=0, **attributes):
    data = (weather(1096).sel(time=year) + offset).assign_attrs(attributes)
    return write(data, folder / year, {"time": 100})


def test_a_model_that_its_attributes_name_adds_only_to_its_own_periods(add, tmp_path):
    add(maxima, "2019", one_year(tmp_path, "2019", source_id="A", experiment_id="historical"))
    add(maxima, "2020", one_year(tmp_path, "2020", source_id="A", experiment_id="ssp245"))
    with pytest.raises(gridshift.DestinationInUse, match="another way"):
        add(maxima, "2021", one_year(tmp_path, "2021", source_id="B", experiment_id="ssp245"))


@pytest.mark.xfail(reason="they may be two years of one model", raises=pytest.fail.Exception)
def test_another_model_without_a_name_or_a_common_year_adds_no_period(add, tmp_path):
    add(maxima, "2019", one_year(tmp_path, "2019"))
    with pytest.raises(gridshift.DestinationInUse):
        add(maxima, "2020", one_year(tmp_path, "2020", offset=2))


def scaled(block, factor=1, **_):
    return block * factor


def with_helper(helper):
    return in_blocks(lambda block: helper(block))


def with_global(factor):
    return in_blocks(types.FunctionType((lambda block: block * pi).__code__, {"pi": factor}))  # noqa: F821


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (in_blocks(scaled, factor=2), in_blocks(scaled, factor=3)),
        (in_blocks(scaled, base=1961), in_blocks(scaled, base=1991)),
        (in_blocks(scaled, mask="land_2019.nc"), in_blocks(scaled, mask="sea_2020.nc")),
        (in_blocks(scaled, by_month=np.ones(12)), in_blocks(scaled, by_month=np.ones(12) / 2)),
        (with_global(0.5), with_global(0.6)),
        (with_helper(lambda block: block * 2), with_helper(lambda block: block * 3)),
    ],
    ids=["argument", "base year", "file", "months", "global", "helper"],
)
def test_a_function_with_another_argument_adds_no_period(add, first, second):
    add(first, "2019")
    with pytest.raises(gridshift.DestinationInUse, match="another way"):
        add(second, "2020")


@pytest.mark.xfail(reason="they may be the weights of two years", raises=pytest.fail.Exception)
def test_a_function_with_another_climatology_adds_no_period(add):
    add(in_blocks(scaled, climatology=np.zeros(365)), "2019")
    with pytest.raises(gridshift.DestinationInUse):
        add(in_blocks(scaled, climatology=np.ones(365)), "2021")


def test_a_function_may_be_given_what_belongs_to_its_year(add):
    random = np.random.default_rng()
    for year in np.arange(2019, 2022):
        days = weather(1096).time.sel(time=str(year))
        given = {"year": year, "base": 2019, "since": year - 30.0, "mask": f"land_{year}.nc"}
        given |= {"days": days.size, "first": days[0], "months": days.dt.month[::30]}
        lengths = days.resample(time="MS").count().values
        given |= {"period": pd.Period(str(year)), "lengths": lengths}
        add(in_blocks(scaled, weights=random.random(days.size), random=random, **given), str(year))


@pytest.mark.xfail(reason="a changed setting is the same", raises=gridshift.DestinationInUse)
def test_a_function_may_be_given_a_value_for_each_year(add):
    for year, co2 in {"2019": 411.7, "2020": 414.2}.items():
        add(in_blocks(scaled, factor=co2), year)


@pytest.mark.xfail(reason="a changed setting is the same", raises=gridshift.DestinationInUse)
def test_an_expression_may_have_a_value_for_each_year(add):
    add(lambda _, year: year * 411.7, "2019")
    add(lambda _, year: year * 414.2, "2020")


def test_a_value_for_each_year_is_accepted_in_a_table(add, tmp_path):
    co2 = {2019: 411.7, 2020: 414.2, 2021: 416.4}
    add(in_blocks(scaled, co2=co2[2019]), "2019")
    with pytest.raises(gridshift.DestinationInUse, match="table of all periods' values"):
        add(in_blocks(scaled, co2=co2[2020]), "2020")

    (tmp_path / "out/p_2019.nc").unlink()
    for year in co2:
        add(in_blocks(scaled, co2=co2, year=year), str(year))


def test_only_the_used_part_of_a_users_module_counts(add, tmp_path, monkeypatch):
    def from_module(text):
        module = types.ModuleType("helpers")
        module.__file__ = str(tmp_path / "helpers.py")
        exec(text, vars(module))
        monkeypatch.setitem(sys.modules, "helpers", module)
        return in_blocks(lambda block: module.scale(block))

    add(from_module("K = 0.5\ndef scale(block): return block * K"), "2019")
    add(from_module("K = 0.5\ndef scale(block): return block * K\ndef other(): pass"), "2020")
    with pytest.raises(gridshift.DestinationInUse, match="another way"):
        add(from_module("K = 0.6\ndef scale(block): return block * K"), "2021")


def test_files_of_0_5_0_get_more_periods_and_are_replaced(add, tmp_path):
    add(maxima, "2019")
    netcdf = (old := tmp_path / "out/p_2019.nc").read_bytes()[:-84]
    old.write_bytes(netcdf + struct.pack("<16s32sI", b"gridshift result", b"1", zlib.crc32(netcdf)))
    add(maxima, "2020")
    add(maxima, "2019")
