"""Which requests may add their periods to the files of another, under one `NAME_{year}.nc`."""

import functools
import os
import shutil
import struct
import zlib

import numpy as np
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


@pytest.mark.xfail(reason="it is taken for a fixed baseline", raises=gridshift.DestinationInUse)
def test_a_loop_whose_baseline_is_a_part_of_each_year(add):
    for year in ("2019", "2020"):
        add(anomalies(slice(f"{year}-06", f"{year}-08")), year)


@pytest.mark.xfail(reason="they may be two years of one model", raises=pytest.fail.Exception)
def test_another_model_adds_no_period(add, tmp_path):
    add(maxima, "2019")
    with pytest.raises(gridshift.DestinationInUse):
        add(maxima, "2020", write(weather(1096) + 2, tmp_path / "warmer", {"time": 100}))


@pytest.mark.xfail(reason="an argument may belong to the year", raises=pytest.fail.Exception)
def test_a_function_with_another_argument_adds_no_period(add):
    def scaled(block, factor):
        return block * factor

    add(in_blocks(scaled, factor=2), "2019")
    with pytest.raises(gridshift.DestinationInUse):
        add(in_blocks(scaled, factor=3), "2020")


def test_files_of_0_5_0_get_more_periods_and_are_replaced(add, tmp_path):
    add(maxima, "2019")
    netcdf = (old := tmp_path / "out/p_2019.nc").read_bytes()[:-84]
    old.write_bytes(netcdf + struct.pack("<16s32sI", b"gridshift result", b"1", zlib.crc32(netcdf)))
    add(maxima, "2020")
    add(maxima, "2019")
