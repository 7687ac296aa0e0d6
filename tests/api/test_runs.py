"""Run lengths along times that have gaps."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from gridshift import RequestRefused
from support import gridshift as command

pytestmark = pytest.mark.filterwarnings("ignore")

DAYS = pd.date_range("2000", "2004-12-31")
SUMMERS = "x.sel(time=x.time.dt.season == 'JJA')"


def archive(times, values=1.0) -> xr.Dataset:
    values = np.broadcast_to(values, (len(times), 3))
    return xr.Dataset({"x": (("time", "lat"), values)}, {"time": times}).chunk(time=100)


def opened(new_both, times, values=1.0):
    both = new_both(ds=archive(times, values))
    both.run("x = ds.x")
    return both


def longest_and_count(both, code, dim="time"):
    runs = both.ours(f"{code}.agg(['longest_run', 'count_runs'], {dim!r})").isel(lat=0)
    return runs.x_longest_run.values.tolist(), runs.x_count_runs.values.tolist()


@pytest.mark.parametrize(
    ("code", "expected"),
    [
        (SUMMERS, (92, 5)),
        (f"{SUMMERS}.isel(time=slice(50, 200))", (92, 3)),
        (f"{SUMMERS}.isel(time=slice(None, None, -1))", (92, 5)),
        (f"{SUMMERS}.isel(time=slice(None, None, 2))", (46, 5)),
        (f"{SUMMERS}.rolling(time=2, min_periods=1).max()", (92, 5)),
        (f"{SUMMERS}.resample(time='MS').max()", (3, 5)),
        (f"{SUMMERS}.resample(time='YS')", ([92] * 5, [1] * 5)),
        ("x.where(x.time.dt.month != 3, drop=True)", (335, 6)),
        ("x.drop_sel(time=['2000-02-29', '2000-12-31'])", (1461, 3)),
        ("x.isel(time=[0, 1, 5, 9, 13, 17])", (2, 5)),
        ("x.isel(time=slice(None, None, 7))", (261, 1)),
        ("x.isel(time=[9, 292])", (1, 2)),
        ("x.isel(time=[9, 139, 292])", (1, 3)),
        ("x.isel(time=[30, 59, 90, 120])", (4, 1)),
        ("x.isel(time=slice(0, 4)).assign_coords(time=x.time.values[[9, 10, 11, 20]])", (3, 2)),
        (f"{SUMMERS}.drop_vars('time')", (460, 1)),
        (
            "x.sel(time=x.time.dt.season == 'DJF').groupby('time.year')",
            ([60, 59, 59, 59, 60], [2] * 5),
        ),
    ],
)
def test_a_run_ends_at_a_gap_in_a_selection(new_both, code, expected):
    assert longest_and_count(opened(new_both, DAYS), code) == expected


def test_a_run_of_years_ends_at_a_missing_year(new_both):
    code = "x.sel(time=x.time.dt.year != 2003).groupby('time.year').max()"
    assert longest_and_count(opened(new_both, DAYS), code, "year") == (3, 2)


@pytest.mark.parametrize(
    "times",
    [
        DAYS[DAYS.day_of_year != 366],
        DAYS[DAYS.strftime("%m%d") != "0229"],
        DAYS[DAYS.day.isin([1, 11, 21])],
        DAYS[DAYS.is_month_end],
        DAYS[DAYS.is_year_start],
        xr.date_range("2000", periods=800, calendar="360_day", use_cftime=True),
        xr.date_range("2000", periods=800, calendar="noleap", use_cftime=True),
        pd.to_timedelta(np.arange(40) * 6, "h"),
    ],
    ids=["Daymet", "365 days", "dekads", "months", "years", "360_day", "noleap", "lead times"],
)
def test_only_a_missing_step_is_a_gap(new_both, times):
    both = new_both(whole=archive(times), gap=archive(times.delete(1)))
    assert longest_and_count(both, "whole.x") == (len(times), 1)
    assert longest_and_count(both, "gap.x") == (len(times) - 2, 2)


@pytest.mark.parametrize("grouped", ["", ".resample(time='YS')", ".resample(time='QS-DEC')"])
@pytest.mark.parametrize("after", ["", ".isel(time=[1, 4])", ".isel(time=slice(3, 4))"])
def test_missing_days_end_runs_as_missing_values_do(new_both, grouped, after):
    random = np.random.default_rng(0)
    is_kept = (random.random(DAYS.size) < 0.9) | DAYS.is_month_end
    whole = archive(DAYS, 1.0 * (random.random((DAYS.size, 3)) < 0.9))
    both = new_both(
        gaps=whole.isel(time=is_kept).chunk(time=70),
        masked=whole.where(xr.DataArray(is_kept, dims="time")),
    )
    for call in [
        "longest_run('time')",
        "count_runs('time')",
        "count_in_runs('time', min_length=9)",
    ]:
        code = f"{{}}.x{grouped}.{call}{after if grouped else '.isel(lat=[2, 0])'}"
        xr.testing.assert_equal(*(both.ours(code.format(name)) for name in both.paths))


def test_the_command_line_ends_a_run_at_a_gap(new_both, cluster, tmp_path):
    source, dest = opened(new_both, DAYS).paths["ds"], tmp_path / "out"
    flags = ["--sel=time=2000-06..2000-08,2001-06..2001-07", "--reduce=longest_run"]
    command("run", source, dest, *flags, "--cluster", cluster.location)
    assert (gridshift.open(dest).x == 92).all()


@pytest.mark.parametrize("hours", [[0, 6, 12, 18, 19, 24], [0, 6, 6, 12], [12, 18, 24, 0, 6]])
def test_times_without_a_regular_step_are_refused(new_both, hours):
    both = opened(new_both, DAYS[0] + pd.to_timedelta(hours, "h"))
    with pytest.raises(RequestRefused, match="no regular step"):
        both.ours("x.longest_run('time')")
    assert longest_and_count(both, "x.drop_vars('time')") == (len(hours), 1)


@pytest.mark.parametrize("index", ["cdd", "cwd", "gsl", "wsdi", "csdi"])
def test_an_index_of_spells_refuses_missing_days(new_both, index):
    x = opened(new_both, DAYS.delete(500)).lazy["x"]
    x = x.assign_attrs(units="mm/d" if index in ("cdd", "cwd") else "K")
    base = [slice("2000", "2001")] if index.endswith("sdi") else []
    with pytest.raises(RequestRefused, match="one time step for each day"):
        getattr(gridshift.climate, index)(x, *base, skipna=True)
