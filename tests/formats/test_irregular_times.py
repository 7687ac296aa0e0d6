"""No missing file lowers a sum unnoticed, and no period counts twice."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from support.data.archives import weather
from support.data.grib import message, write_grib
from support.data.netcdf import write_files

pytestmark = pytest.mark.filterwarnings("ignore")

ONES = xr.ones_like(weather(1095, (2, 2), "2001-01-01"))
HOUR = pd.Timedelta("1h")


def quarters(folder, is_kept, suffix="nc"):
    folder.mkdir(exist_ok=True)
    for start, part in ONES.resample(time="QS"):
        path = folder / f"{str(start)[:7]}.{suffix}"
        if is_kept(path.stem) and suffix == "grib":
            write_grib(part["t2m"], path)
        elif is_kept(path.stem):
            (part.to_netcdf if suffix == "nc" else part.to_zarr)(path)
    return folder


@pytest.mark.parametrize("suffix", ["nc", "zarr", pytest.param("grib", marks=pytest.mark.recent)])
def test_a_sum_across_a_missing_file_needs_an_option(tmp_path, cluster, suffix):
    folder = quarters(tmp_path / "in", lambda name: name != "2002-07", suffix)
    request = (folder, tmp_path / "out", "--by=year", "--reduce=sum")
    error = cluster.run(*request, status=2)["error"]
    assert all(words in error for words in ("2002-06-30", "2002-10-01", "--time-gaps allow"))
    cluster.run(*request, "--time-gaps=allow")
    assert gridshift.open(tmp_path / "out")["t2m"].values[:, 0, 0].tolist() == [365, 273, 365]


@pytest.mark.parametrize("lost", ["2002-01", "2002-04", "2002-10"])
def test_only_requests_that_would_hide_the_gap_are_refused(tmp_path, lost):
    t2m = gridshift.source(quarters(tmp_path, lambda name: name != lost))["t2m"]
    yearly = t2m.resample(time="YS").sum()
    for request in (
        t2m.sel(time="2002").sum("time"),
        yearly.isel(time=[1]),
        t2m.resample(time="MS").max().resample(time="YS").sum().isel(time=1),
        (t2m * 2).mean("lat").groupby("time.month").sum(),
        t2m.rolling(time=3).mean(),
        t2m.stack(sample=["time", "lat"]).sum(),
        t2m.assign_coords(time=t2m.time.dt.year).groupby("time").sum(),
        t2m.assign_coords(time=t2m.time + 10**5 * HOUR).sum("time"),
        t2m.diff("time"),
        t2m.sel(time=t2m.time.dt.year == 2002).sum("time"),
        t2m - t2m.shift(time=365),
    ):
        with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
            request.compute()
    for year in ("2001", "2003"):
        assert (t2m.sel(time=year).sum("time").compute() == 365).all()
        assert (yearly.sel(time=year).compute() == 365).all()
        assert (t2m.sel(time=year).convert_calendar("julian").sum("time").compute() == 365).all()
        assert (t2m.sel(time=year).diff("time").compute() == 0).all()
    assert (t2m - t2m.sel(time="2001").mean("time")).diff("lon").compute().max() == 0
    by_month = t2m.sel(time="2001").groupby("time.month").mean()
    assert (t2m.groupby("time.month") - by_month).compute().max() == 0
    steps = t2m.mean("lat").compute().sizes["time"]
    allowed = gridshift.source(tmp_path, time_gaps="allow")["t2m"]
    assert (allowed.sum("time").compute() == steps).all()


@pytest.mark.parametrize("lost", ["2001-02", "2001-06", "2002"])
def test_a_whole_month_or_year_is_missed(tmp_path, lost):
    is_lost = ONES["time"].isin(ONES["time"].sel(time=lost)).values
    first, last = np.flatnonzero(is_lost)[[0, -1]]
    write_files(tmp_path, [ONES.isel(time=slice(first)), ONES.isel(time=slice(last + 1, None))])
    with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
        gridshift.source(tmp_path).mean("time").compute()


def test_files_that_are_opened_one_by_one_are_missed_too(tmp_path):
    files = quarters(tmp_path, lambda name: name < "2002" and name != "2001-04") / "*.nc"
    options = {"preprocess": lambda data: data.isel(lat=0)}
    with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
        gridshift.open_mfdataset(files, **options)
    assert gridshift.open_mfdataset(files, **options, time_gaps="allow").sizes["time"] == 274


@pytest.mark.parametrize("suffix", ["nc", pytest.param("grib", marks=pytest.mark.recent)])
def test_an_archive_of_summers_says_that_its_gaps_recur(tmp_path, cluster, suffix):
    folder = quarters(tmp_path / "in", lambda name: name.endswith("07"), suffix)
    request = (folder, tmp_path / "out", "--by=year", "--reduce=sum")
    assert "--time-gaps recurring" in cluster.run(*request, status=2)["error"]
    cluster.run(*request, "--time-gaps=recurring")
    assert (gridshift.open(tmp_path / "out")["t2m"] == 92).all()


def series(stamps, bounds=None, methods=None) -> xr.Dataset:
    data = ONES.isel(time=slice(len(stamps))).assign_coords(time=stamps).copy(deep=True)
    data["time"].encoding["units"] = "minutes since 2000-01-01"
    data["t2m"].attrs |= {"cell_methods": methods} if methods else {}
    if bounds:
        data["time_bnds"] = ("time", "side"), np.stack(bounds, 1)
        data["time"].attrs["bounds"] = "time_bnds"
    return data


def each_step(*sets: xr.Dataset) -> list[xr.Dataset]:
    return [data.isel(time=[at]) for data in sets for at in range(data.sizes["time"])]


def dates(start: str, count: int, freq="D"):
    return pd.date_range(start, periods=count, freq=freq)


def months(start: str, stamp: float, has_bounds=True) -> xr.Dataset:
    edges = dates(start, 4, "MS")
    starts, ends = edges[:-1], edges[1:]
    return series(starts + (ends - starts) * stamp, (starts, ends) if has_bounds else None)


DAYS, QUARTER_DAYS = dates("2001", 4), dates("2001", 4, "6h")
LATER = DAYS + 96 * HOUR
HALVES = dates("2001", 25, "MS").union(dates("2001", 25, "MS") + 15 * 24 * HOUR)
HALF_YEARS = dates("2001", 8, "6MS")
NEW_YEAR = (2004, slice(-5, None)), (2005, slice(5))
OVERLAPPING = {
    "the start and the middle of each month": each_step(series(HALVES[:8])),
    "the start and the middle of each year": each_step(series(HALF_YEARS)),
    "one month by its bounds": [months("2005-10", 0), months("2005-12", 1)],
    "one month without bounds": [months("2005-10", 0, False), months("2005-12", 0.5, False)],
    "a month's first and last day": [
        series(dates("2005-10", 3, "MS")),
        series(dates("2005-12", 3, "ME")),
    ],
    "bounds in one file": [months("2005-10", 0), series(dates("2005-12-20", 3))],
    "shifted bounds": each_step(
        series(DAYS, (DAYS, DAYS + 24 * HOUR)),
        series(DAYS + 12 * HOUR, (DAYS + HOUR, DAYS + 25 * HOUR)),
    ),
    "two means a day": each_step(series(dates("2001", 8, "12h"), methods="time: mean")),
    "two sets by name": each_step(series(QUARTER_DAYS), series(QUARTER_DAYS + 3 * HOUR)),
}
SOUND = {
    "other stamps": [months("2005-10", 0.5), months("2006-01", 0)],
    "running means": [series(at, (at - 48 * HOUR, at + 48 * HOUR)) for at in (DAYS, LATER)],
    "daily means": each_step(series(dates("2001", 12), methods="time: mean")),
    "two analyses a day": each_step(series(dates("2001", 8, "12h"))),
    "a higher frequency": [series(DAYS), series(QUARTER_DAYS + 96 * HOUR)],
    "a lower frequency": [series(QUARTER_DAYS), series(DAYS + 24 * HOUR)],
    "pentads": [series(dates(f"2001-0{month}", 6, "5D")) for month in (1, 2, 3)],
    "uneven hours": [series(day + pd.to_timedelta([0, 6, 12, 18, 23], "h")) for day in DAYS],
    "summers of weeks": [
        series(pd.date_range(f"{year}-06", f"{year}-08-31", freq="W")) for year in range(2001, 2008)
    ],
    "composites of 16 days": each_step(
        *(series(dates(f"{year}-01-01", 23, "16D")[steps]) for year, steps in NEW_YEAR)
    ),
    "composites from 9 January": each_step(
        *(series(dates(f"{year}-01-09", 23, "16D")[steps]) for year, steps in NEW_YEAR)
    ),
    "summers named by month": each_step(
        *(series(dates(f"2001-{month}", 3, "12MS")) for month in (6, 7, 8))
    ),
    "fortnights": each_step(series(dates("2001-01-04", 9, "14D"))),
    "thirty days": each_step(series(dates("2001-04-02", 6, "30D"))),
    "half months with bounds": each_step(series(HALVES[:-1], (HALVES[:-1], HALVES[1:]))),
    "half months in yearly files": [series(HALVES[:24]), series(HALVES[24:48])],
    "januaries and julys with bounds": each_step(
        series(HALF_YEARS, (HALF_YEARS, HALF_YEARS + 31 * 24 * HOUR))
    ),
    "days of januaries and julys": [series(dates(start, 31)) for start in HALF_YEARS],
    "composites": [series(dates(year, 46, "8D")) for year in ("2001", "2002")],
}


def check_each_step_counts(files, source):
    steps = sum(data.sizes["time"] for data in files)
    assert (source["t2m"].sum("time").compute() == steps).all()


@pytest.mark.parametrize("case", OVERLAPPING)
def test_steps_that_may_be_one_period_need_an_option(tmp_path, case):
    write_files(tmp_path, OVERLAPPING[case])
    with pytest.raises(gridshift.RequestRefused, match='time_overlaps="allow"'):
        gridshift.source(tmp_path)
    check_each_step_counts(OVERLAPPING[case], gridshift.source(tmp_path, time_overlaps="allow"))


@pytest.mark.parametrize("case", SOUND)
def test_one_series_needs_no_option(tmp_path, case):
    time_gaps = "recurring" if case.startswith("summers") or "januaries" in case else "error"
    source = gridshift.source(write_files(tmp_path, SOUND[case]), time_gaps=time_gaps)
    check_each_step_counts(SOUND[case], source)


def test_times_that_are_rounded_by_almost_a_step_leave_no_gap(tmp_path):
    data = series(dates("2021-03", 12, "10min"))
    data["time"].encoding = {"units": "hours since 1900-01-01", "dtype": "f4"}
    check_each_step_counts([data], gridshift.source(write_files(tmp_path, each_step(data))))


@pytest.mark.parametrize("lost", [10, 11, 12])
def test_a_missing_file_is_noticed_among_coarsely_rounded_times(tmp_path, lost):
    data = series(dates("2021-03", 24, "10min").delete(lost))
    data["time"].encoding = {"units": "hours since 1900-01-01", "dtype": "f4"}
    with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
        gridshift.source(write_files(tmp_path, each_step(data))).sum("time").compute()


def test_an_xarray_object_takes_the_option_for_gaps(tmp_path):
    opened = xr.open_mfdataset(sorted(quarters(tmp_path, lambda name: name != "2002-07").iterdir()))
    total = gridshift.source(opened, time_gaps="allow")["t2m"].sum("time").compute()
    assert (total == opened.sizes["time"]).all()


def test_a_missing_file_is_noticed_if_the_dates_are_an_auxiliary_coordinate(tmp_path):
    data = ONES.rename_dims(time="Time").drop_indexes("time").rename_vars(time="XTIME")
    files = [data.isel(Time=slice(start, start + 10)) for start in (0, 10, 30, 40, 50)]
    t2m = gridshift.source(write_files(tmp_path, files))["t2m"]
    with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
        t2m.sum("Time").compute()
    assert (t2m.isel(Time=slice(20)).sum("Time").compute() == 20).all()
    assert (t2m.sum("lat").compute() == 2).all()


@pytest.mark.recent
def test_a_missing_file_of_a_forecast_is_noticed(tmp_path):
    for step in (0, 3, 6, 9, 12, 18, 24, 36, 42, 48, 54, 60):
        (tmp_path / f"f{step:03}.grib2").write_bytes(message(np.ones((9, 2)), step=step))
    forecast = gridshift.source(tmp_path)["t"]
    with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
        forecast.sum("step").compute()
    assert (forecast.isel(step=slice(7)).sum("step").compute() == 7).all()


def test_a_difference_by_roll_crosses_no_missing_file(tmp_path):
    t2m = gridshift.source(quarters(tmp_path, lambda name: name != "2002-07"))["t2m"]
    with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
        (t2m - t2m.roll(time=1)).compute()
    year, backwards = t2m.sel(time="2003"), t2m.sortby("time", ascending=False)
    for sound in (year - year.roll(time=1), t2m - t2m.roll(lon=1), t2m - backwards):
        assert (sound.compute() == 0).all()


def test_an_interpolation_bridges_no_missing_file(tmp_path):
    t2m = gridshift.source(quarters(tmp_path, lambda name: name != "2002-07"))["t2m"]
    with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
        t2m.interp(time=dates("2002-08", 9)).compute()
    for method in ("linear", "nearest"):
        with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
            t2m.interp(time=ONES.time[:-1] + 12 * HOUR, method=method).compute()
    with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
        t2m.assign_coords(time=(t2m.time - t2m.time[0]).dt.days).interp(time=[560.5])
    beside = pd.to_datetime(["2002-06-29 12:00", "2002-06-30 00:00", "2002-10-01 12:00"])
    assert (t2m.interp(time=beside).compute() == 1).all()
    around = t2m.isel(time=np.r_[0, 1, 9, 600, 601, 609])
    assert (around.interp(time=["2001-01-05", "2002-11-28"]).compute() == 1).all()
    allowed = gridshift.source(tmp_path, time_gaps="allow")["t2m"]
    assert (allowed.interp(time=dates("2002-08", 9)).compute() == 1).all()


@pytest.mark.parametrize("method", ["linear", "nearest", "ffill", "bfill"])
def test_only_the_new_steps_within_a_missing_file_are_refused(tmp_path, method):
    folder = quarters(tmp_path, lambda name: name not in ("2002-01", "2002-07"))
    data, times = gridshift.source(folder), dates("2001-01-01", 4 * 1094, "6h")
    move = "interp" if method == "linear" else "reindex"
    allowed = getattr(gridshift.source(folder, time_gaps="allow"), move)(time=times, method=method)
    assert (allowed.compute()["t2m"] == 1).all()
    for given, expected in (data, allowed), (data["t2m"], allowed["t2m"]):
        moved = getattr(given, move)(time=times, method=method)
        for filled in (moved, moved.sel(time="2002-08"), moved.isel(time=[0, 1600], lat=0)):
            with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
                filled.compute()
        for kept in (slice("2001-01-01", "2001-12-30"), "2002-05", "2003"):
            ours, theirs = (own.sel(time=kept).compute() for own in (moved, expected))
            xr.testing.assert_identical(
                ours.assign_attrs(history=""), theirs.assign_attrs(history="")
            )
        ours, theirs = (own.sel(time="2003").sum("time").compute() for own in (moved, expected))
        xr.testing.assert_equal(ours, theirs)


def test_a_reindexing_may_fill_one_step_or_its_tolerance_beside_a_missing_file(tmp_path):
    t2m = gridshift.source(quarters(tmp_path, lambda name: name != "2002-01"))["t2m"]
    assert (
        t2m.reindex(time=dates("2001-01-01", 4 * 365, "6h"), method="ffill").compute() == 1
    ).all()
    near = t2m.reindex(time=ONES.time, method="nearest", tolerance="2D").compute()
    assert (near.count("time") == 1095 - 90 + 4).all()


def test_a_gap_in_a_year_that_is_left_out_is_not_crossed(tmp_path):
    t2m = gridshift.source(quarters(tmp_path / "a", lambda name: name != "2002-07"))["t2m"]
    years = t2m.sel(time=t2m.time.dt.year != 2002)
    assert (years.sum("time").compute() == 730).all()
    assert (years.groupby("time.year").sum().compute() == 365).all()
    holed = gridshift.source(quarters(tmp_path / "b", lambda name: "2002" not in name))["t2m"]
    for short in (t2m.sel(time=t2m.time.dt.month == 8), holed.sortby("time", ascending=False)):
        with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
            short.sum("time").compute()


def test_a_gap_that_a_concatenation_has_filled_is_none(tmp_path):
    t2m = gridshift.source(quarters(tmp_path / "a", lambda name: name != "2002-07"))["t2m"]
    late = gridshift.source(quarters(tmp_path / "b", lambda name: name == "2002-07"))["t2m"]
    for parts in ([t2m[:546], late, t2m[546:]], [t2m[:546], late[:9], late[9:], t2m[546:]]):
        whole = gridshift.concat(parts, "time")
        assert (whole.sum("time").compute() == 1095).all()
        assert (whole.diff("time").compute() == 0).all()
    padded = t2m.reindex(time=ONES.time)
    for holed in (
        gridshift.concat([t2m[:546], late[1:], t2m[546:]], "time"),
        gridshift.concat([t2m[:546], late[::7], t2m[546:]], "time"),
        gridshift.concat([t2m, late], "time"),
        gridshift.concat([t2m, gridshift.source(quarters(tmp_path / "c", bool))["t2m"]], "time"),
        gridshift.concat([t2m, late], "member"),
        gridshift.concat([padded[:9], padded[9:]], "time"),
        whole + padded,
        padded,
    ):
        with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
            holed.sum("time").compute()


def nested(folder, **options):
    return gridshift.open_mfdataset(f"{folder}/*", combine="nested", concat_dim="time", **options)


@pytest.mark.parametrize("suffix", ["nc", "zarr"])
@pytest.mark.parametrize("lost", ["2002-01", "2002-07", "2002-10"])
def test_nested_files_hide_no_missing_one(tmp_path, lost, suffix):
    t2m = nested(quarters(tmp_path, lambda name: name != lost, suffix))["t2m"]
    yearly = t2m.resample(time="YS").sum()
    for request in (yearly, t2m.sel(time="2002").sum("time"), t2m.diff("time")):
        with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
            request.compute()
    for year in ("2001", "2003"):
        assert (t2m.sel(time=year).sum("time").compute() == 365).all()
    steps = t2m.mean("lat").compute().sizes["time"]
    assert (nested(tmp_path, time_gaps="allow")["t2m"].sum("time").compute() == steps).all()


def test_files_that_only_a_preprocess_can_join_hide_no_missing_one(tmp_path):
    quarters(tmp_path, lambda name: name != "2002-07")
    for path, name in zip(sorted(tmp_path.iterdir()), ("air_temperature", "other"), strict=False):
        part = xr.load_dataset(path)
        part.assign(t2m=part["t2m"].assign_attrs(standard_name=name)).to_netcdf(path)
    with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
        gridshift.open_mfdataset(f"{tmp_path}/*", preprocess=lambda ds: ds).sum("time").compute()


def test_nested_files_whose_dates_are_auxiliary_hide_no_missing_one(tmp_path):
    for start, part in ONES.resample(time="QS"):
        part = part.assign_coords(XTIME=part["time"]).drop_vars("time")
        part.to_netcdf(tmp_path / f"{str(start)[:7]}.nc")
    assert (nested(tmp_path)["t2m"].sum("time").compute() == 1095).all()
    (tmp_path / "2002-07.nc").unlink()
    with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
        nested(tmp_path)["t2m"].sum("time").compute()
    assert (nested(tmp_path, time_gaps="allow")["t2m"].sum("time").compute() == 1003).all()


def test_nested_files_that_lack_none_need_no_option(tmp_path):
    def total(paths, concat_dim="time", name="t2m", **options):
        joined = gridshift.open_mfdataset(paths, combine="nested", concat_dim=concat_dim, **options)
        return int(joined[name].isel(lat=0, lon=0).sum().compute())

    files = sorted(quarters(tmp_path / "all", bool).iterdir())
    assert total(files) == total(files[::-1]) == 1095
    assert total([*files, files[3]]) == 1095 + 92
    assert total([files, files], ["member", "time"]) == 2 * 1095
    assert total(files[2::4], time_gaps="recurring") == 3 * 92
    assert total(files, preprocess=lambda ds: ds.isel(time=slice(-80))) == 1095 - 12 * 80
    assert total([files[0], files[5]], "case", join="outer") == 90 + 91
    for path in files[:5] + files[6:]:
        xr.load_dataset(path).assign(rain=lambda ds: ds["t2m"]).to_netcdf(path)
    assert total(files, name="rain") == 1095 - 91


def test_nested_files_that_are_no_series_need_no_option(tmp_path):
    def mean(parts, concat_dim, **options):
        paths = [tmp_path / f"{concat_dim}{at}.nc" for at in range(len(parts))]
        for part, path in zip(parts, paths, strict=True):
            part.to_netcdf(path)
        joined = gridshift.open_mfdataset(paths, combine="nested", concat_dim=concat_dim, **options)
        return joined["t2m"].mean().compute()

    months = [ONES.sel(time=month) for month in ("2001-01", "2001-02", "2001-04", "2001-05")]
    stations = [own.expand_dims(station=[at]) for at, own in enumerate(months)]
    assert mean(stations, "station", join="outer") == 1
    assert mean(months, "month", preprocess=lambda ds: ds.mean("time")) == 1


def test_a_static_first_variable_does_not_hasten_the_refusal_of_a_missing_file(tmp_path):
    for path in [*quarters(tmp_path, lambda name: name != "2002-07").iterdir()]:
        part = xr.load_dataset(path)
        part.assign(orog=part["lat"] * part["lon"])[["orog", "t2m"]].to_netcdf(path)
    t2m = nested(tmp_path, data_vars="minimal", compat="override", coords="minimal")["t2m"]
    assert (t2m.sel(time="2003").sum("time").compute() == 365).all()
    with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
        t2m.sum("time").compute()


def test_one_scenario_does_not_fill_the_missing_file_of_another(tmp_path):
    def totals(name, lost):
        later = quarters(tmp_path / name, lambda stem: stem >= "2002" and stem != lost)
        paths = [*sorted(history.iterdir()), *sorted(later.iterdir())]
        joined = gridshift.open_mfdataset(paths, combine="nested", concat_dim="time")
        return joined["t2m"].resample(time="YS").sum()

    history = quarters(tmp_path / "history", lambda stem: stem < "2002")
    with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
        (totals("high", "2002-07") - totals("low", None)).compute()
