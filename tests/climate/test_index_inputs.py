"""The indices take daily values as archives have them: any name of time, gaps, and any units."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from gridshift import RequestRefused, climate
from gridshift.climate.units import from_celsius, millimetres

pytestmark = pytest.mark.filterwarnings("ignore")

TIME = xr.date_range("2019-01-01 12:00", "2021-12-31 12:00")
VALUES = np.random.default_rng(0).normal(22, 5, (TIME.size, 2))
TMAX = xr.DataArray(VALUES, {"time": TIME}, ["time", "x"], "tmax", {"units": "degC"})
INDICES = [climate.su, climate.gsl, lambda daily: climate.tx90p(daily, slice("2019", "2021"), True)]


@pytest.mark.parametrize("index", INDICES)
@pytest.mark.parametrize("dim", ["day", "Time"])
def test_time_may_have_any_name(cluster, index, dim):
    renamed = TMAX.rename(time="day").swap_dims(day=dim).assign_coords(time=TIME[0])
    expected, found = (
        index(gridshift.source(daily)).compute(cluster=cluster.location)
        for daily in (TMAX, renamed)
    )
    xr.testing.assert_equal(found, expected.rename(time="day"))


@pytest.mark.parametrize("index", [climate.su, climate.txx, climate.gsl])
@pytest.mark.parametrize("end", ["2262-02-10", "2262-04-11"])
def test_an_index_takes_the_last_dates_in_nanoseconds(cluster, index, end):
    daily = TMAX.assign_coords(time=xr.date_range(end=end, periods=TIME.size, unit="us"))
    fine = daily.assign_coords(time=daily.time.astype("M8[ns]"))
    expected, found = (
        index(gridshift.source(own)).compute(cluster=cluster.location) for own in (daily, fine)
    )
    xr.testing.assert_equal(found, expected)
    assert found.count() == 4
    with pytest.raises(RequestRefused, match="nanoseconds"):
        climate.su(gridshift.source(fine), freq="YE")


def test_two_dimensions_of_dates_are_refused():
    forecasts = TMAX.rename(time="day").assign_coords(x=TIME[:2])
    with pytest.raises(RequestRefused, match="could be the time"):
        climate.su(gridshift.source(forecasts))


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
@pytest.mark.parametrize("skipna", [False, True])
def test_a_day_that_is_left_out_is_a_missing_day(cluster, calendar, skipna):
    daily = TMAX.convert_calendar(calendar)
    is_kept = daily["time"].dt.strftime("%Y-%m-%d") != "2020-12-31"
    found = climate.txx(gridshift.source(daily[is_kept]), skipna=skipna)
    expected = daily.where(is_kept).resample(time="YS").max(skipna=skipna)
    xr.testing.assert_equal(found.compute(cluster=cluster.location), expected)


@pytest.mark.parametrize(
    "days", [slice(None, None, 30), np.r_[:40, 100:200]], ids=["months", "gap"]
)
def test_only_single_absent_days_are_skipped(days):
    with pytest.raises(RequestRefused, match="one time step for each day"):
        climate.txx(gridshift.source(TMAX[days]), skipna=True)


def in_units(units: str):
    return xr.DataArray(0, attrs={"units": units})


def test_units_as_archives_spell_them():
    temperatures = {"degrees C,deg_C,°C,C,Celsius": 25, "K,Kelvin,degK": 298.15, "degrees F": 77}
    rain = {"mm,mm/d,mmday-1,kg m**-2,millimeters per day,kg/m^2/day": 1, "mm hr-1": 24}
    rain |= {"kg m-2 s-1,kgm-2s-1,kg.m-2.s-1,kg/m2/s,Kg/m^2/s": 86400}
    rain |= {"m,m of water equivalent": 1000}
    for spellings, expected in (temperatures | rain | {"inches": 25.4}).items():
        for array in map(in_units, spellings.split(",")):
            found = from_celsius(25, array) if spellings in temperatures else millimetres(array)
            assert found == expected, array.units
    for wrong in ["", "degrees", "W m-2", "K2", "ms-1", "((", "9**9**9 mm", "delta_degC"]:
        for convert in (millimetres, lambda array: from_celsius(0, array)):
            with pytest.raises(RequestRefused, match="assign_attrs"):
                convert(in_units(wrong))


def test_a_range_in_fahrenheit_is_given_in_kelvins(cluster):
    least, most = (gridshift.source(daily.assign_attrs(units="degF")) for daily in (TMAX, TMAX + 9))
    np.testing.assert_allclose(climate.dtr(least, most).compute(cluster=cluster.location), 5)
