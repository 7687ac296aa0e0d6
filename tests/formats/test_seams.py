"""However files are joined, a missing one is noticed, and a whole series needs no option."""

from functools import partial

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from support.data.archives import weather

pytestmark = pytest.mark.filterwarnings("ignore")

ONES = xr.ones_like(weather(1095, (2, 2), "2003-01-01"))


def save(folder, parts):
    folder.mkdir(exist_ok=True)
    paths = [folder / f"{at:02}.nc" for at in range(len(parts))]
    for part, path in zip(parts, paths, strict=True):
        part.to_netcdf(path)
    return paths


def total(joined):
    return int(joined["t2m"].isel(lat=0, lon=0).sum().compute())


def is_refused():
    return pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"')


def opened(paths, **options):
    return [gridshift.source(path, **options) for path in paths]


JOINS = {
    "source": gridshift.source,
    "by coords": lambda paths, **options: gridshift.open_mfdataset(
        paths, preprocess=lambda ds: ds, **options
    ),
    "nested": lambda paths, **options: gridshift.open_mfdataset(
        paths, combine="nested", concat_dim="time", **options
    ),
    "concat": lambda paths, **options: gridshift.concat(opened(paths), "time", **options),
    "concat of sources": lambda paths, **options: gridshift.concat(
        opened(paths, **options), "time"
    ),
    "combine_by_coords": lambda paths, **options: gridshift.combine_by_coords(
        opened(paths[::-1]), **options
    ),
    "combine_nested": lambda paths, **options: gridshift.combine_nested(
        opened(paths), "time", **options
    ),
}


@pytest.mark.parametrize("how", JOINS)
def test_a_part_that_every_year_lacks_needs_an_option(tmp_path, how):
    join, files = JOINS[how], save(tmp_path, [part for _, part in ONES.resample(time="QS")])
    assert total(join(files)) == 1095
    seasonal = [file for at, file in enumerate(files) if at % 4 != 2]
    with is_refused():
        total(join(seasonal))
    assert total(join(seasonal, time_gaps="recurring")) == 1095 - 3 * 92
    del seasonal[4]
    with is_refused():
        total(join(seasonal, time_gaps="recurring"))
    assert total(join(seasonal, time_gaps="allow")) == 1095 - 3 * 92 - 91


@pytest.mark.parametrize("how", ["source", "concat"])
@pytest.mark.parametrize("calendar", ["standard", "noleap", "360_day", "no leap days", "months"])
def test_any_calendar_and_monthly_means_need_no_option(tmp_path, how, calendar):
    data = ONES.sel(time=slice("2003-09", "2005-04"))
    if calendar == "months":
        data = data.resample(time="MS").mean()
    elif calendar == "no leap days":
        data = data.drop_sel(time="2004-02-29")
    else:
        data = data.convert_calendar(calendar, align_on="year", use_cftime=True)
    files = save(tmp_path, [part for _, part in data.resample(time="2MS")])
    assert total(JOINS[how](files)) == data.sizes["time"]
    with is_refused():
        total(JOINS[how](files[:4] + files[5:]))


def with_auxiliary_dates(day):
    return day.rename(time="Time").assign_coords(XTIME=lambda ds: ds["Time"]).drop_vars("Time")


def dated_by_attribute(ds):
    return ds.expand_dims("time").assign_coords(time=pd.to_datetime([ds.attrs["date"]]))


def shifted(ds):
    return ds.assign_coords(time=ds.time + np.timedelta64(9000, "D"))


NESTED = {
    "scalar dates": (lambda day: day.isel(time=0), "time", None),
    "scalar dates along another name": (lambda day: day.isel(time=0), "file", None),
    "renamed": (lambda day: day.rename(time="valid"), "time", lambda ds: ds.rename(valid="time")),
    "reduced": (lambda day: day, "time", lambda ds: ds.sum("time")),
    "reduced along another name": (lambda day: day.rename(time="t"), "t", lambda ds: ds.sum("t")),
    "resampled": (lambda day: day, "time", lambda ds: ds.resample(time="MS").sum()),
    "shifted": (lambda day: day, "time", shifted),
    "trimmed": (lambda day: day, "time", lambda ds: ds.sel(time=str(ds.time.values[0])[:10])),
    "dated by an attribute": (
        lambda day: day.isel(time=0, drop=True).assign_attrs(date=str(day.time.values[0])),
        "time",
        dated_by_attribute,
    ),
    "numbered": (lambda day: day.assign_coords(time=day.time.dt.day.values), "time", None),
    "WRF": (with_auxiliary_dates, "Time", None),
    "members of WRF": (with_auxiliary_dates, ["member", "Time"], None),
    "members": (lambda day: day, ["member", "time"], None),
}


@pytest.mark.parametrize("case", NESTED)
def test_any_nested_files_hide_no_missing_one(tmp_path, case):
    stored, dims, preprocess = NESTED[case]
    days = [stored(ONES.isel(time=[day])) for day in range(7)]
    members = [save(tmp_path / name, days) for name in "ab"[: 1 + isinstance(dims, list)]]

    def nested(**options):
        options |= {"combine": "nested", "concat_dim": dims, "preprocess": preprocess}
        return gridshift.open_mfdataset(members if members[1:] else members[0], **options)

    assert total(nested()) == 7 * len(members)
    for at, files in enumerate(members):
        del files[3 + at * (case != "members")]
    with is_refused():
        total(nested())
    assert total(nested(time_gaps="allow")) == 6 * len(members)


def test_files_without_dates_need_an_option(tmp_path):
    files = save(tmp_path, [ONES.isel(time=[day]).drop_vars("time") for day in range(3)])
    with is_refused():
        JOINS["nested"](files)
    assert total(JOINS["nested"](files, time_gaps="allow")) == 3
    assert total(gridshift.concat(opened(files), "member")) == 3


def test_a_gap_that_the_user_has_selected_needs_no_option(tmp_path):
    first, second, third = opened(save(tmp_path, [part for _, part in ONES.groupby("time.year")]))
    spring, autumn = slice("2003-03", "2003-05"), slice("2005-09", "2005-11")
    chosen = {
        92 + 91: [first.sel(time=spring), third.sel(time=autumn)],
        365 + 364: [first.sel(time="2003"), third.sel(time="2005")],
        20: [first.isel(time=slice(10)), first.isel(time=slice(50, 60))],
        30: [own.isel(time=slice(10)) for own in (first, second, third)],
        1095: [first, second.compute(), third],
    }
    for steps, parts in chosen.items():
        assert total(gridshift.concat(parts, "time")) == steps
    assert total(gridshift.concat([first.mean("time"), third.mean("time")], "period")) == 2
    for parts in (
        [own.sel(time=slice("2003-06", "2005-06")) for own in (first, third)],
        [first.sel(time=slice("2003")), third],
        [own * second.mean("time") for own in (first, third)],
    ):
        with is_refused():
            total(gridshift.concat(parts, "time"))


def test_only_what_hides_the_gap_of_a_concatenation_is_refused(tmp_path):
    files = save(tmp_path, [part for _, part in ONES.groupby("time.year")])
    joined = JOINS["concat"](files[::2])
    assert joined.compute().sizes["time"] == 365 + 364
    assert total(joined.sel(time="2003")) == 365


def test_uneven_times_hide_no_missing_file(tmp_path):
    days = np.sort(np.random.default_rng(0).choice(1095, 300, replace=False))
    files = save(tmp_path, [part for _, part in ONES.isel(time=days).resample(time="6MS")])
    assert total(gridshift.source(files)) == 300
    with is_refused():
        total(gridshift.source(files[:2] + files[3:]))


@pytest.mark.parametrize("how", ["by coords", "combine_by_coords"])
def test_an_extra_variable_neither_makes_a_gap_nor_hides_one(tmp_path, how):
    parts = [part for _, part in ONES.resample(time="YS")]
    parts[2] = parts[2].assign(u=parts[2].t2m)
    files = save(tmp_path, parts)
    assert total(JOINS[how](files)) == 1095
    with is_refused():
        total(JOINS[how](files[::2]))


def test_a_file_with_an_extra_variable_may_lie_between_others(tmp_path):
    parts = [part for _, part in ONES.resample(time="YS")]
    parts[1] = parts[1].assign(u=parts[1].t2m)
    joined = JOINS["combine_by_coords"](save(tmp_path, parts))
    assert total(joined) == 1095
    xr.testing.assert_equal(joined.compute(), xr.merge([ONES, parts[1].u], join="outer"))


@pytest.mark.parametrize(
    "join", [gridshift.merge, partial(gridshift.combine_nested, concat_dim=None)]
)
def test_merged_periods_hide_no_missing_file(tmp_path, join):
    years = opened(save(tmp_path, [part for _, part in ONES.groupby("time.year")]))
    assert total(join(years)) == 1095
    with is_refused():
        join(years[::2])
    assert total(join(years[::2], time_gaps="allow")) == 365 + 364
    assert total(join([years[0].sel(time="2003"), years[2].sel(time="2005")])) == 365 + 364


def test_files_that_overlap_hide_no_missing_one_once_they_are_trimmed(tmp_path):
    forecasts = save(tmp_path, [ONES.isel(time=slice(day, day + 9)) for day in range(0, 18, 3)])
    trimmed = [own.isel(time=slice(3)) for own in opened(forecasts)]
    assert total(gridshift.concat(trimmed, "time")) == 18
    with is_refused():
        total(gridshift.concat(trimmed[:2] + trimmed[3:], "time"))


UNDATED = {
    "lead times": ("step", pd.to_timedelta(np.arange(12) * 6, "h"), {}),
    "lead times of one start": (
        "step",
        pd.to_timedelta(np.arange(12), "D"),
        {"time": ONES.time[:1]},
    ),
    "years": ("time", np.arange(1990, 2002), {}),
    "fractions of years": ("time", (1990 + np.arange(12) / 12).astype("f4"), {}),
}


@pytest.mark.parametrize("case", UNDATED)
def test_a_source_notices_a_missing_file_among_times_that_are_no_dates(tmp_path, case):
    dim, labels, start = UNDATED[case]
    data = ONES.isel(time=slice(12)).rename(time=dim).assign_coords({dim: labels})
    data = data.expand_dims({name: own.values for name, own in start.items()})
    files = save(tmp_path, [data.isel({dim: [at, at + 1]}) for at in range(10, -1, -2)])
    assert total(gridshift.source(files)) == 12
    del files[2]
    with is_refused():
        total(gridshift.source(files))
    assert total(gridshift.source(files, time_gaps="allow")) == 10


def test_yearly_statistics_hide_no_missing_file(tmp_path):
    files = opened(save(tmp_path, [part for _, part in ONES.groupby("time.year")]))
    years = [own.groupby("time.year").sum() for own in files]
    assert total(gridshift.concat(years, "year")) == 1095
    with is_refused():
        total(gridshift.concat(years[::2], "year"))
    assert total(gridshift.concat(years[::2], "year", time_gaps="allow")) == 729


@pytest.mark.parametrize("how", ["source", "concat"])
def test_stored_yearly_statistics_hide_no_missing_file(tmp_path, how):
    join = {"source": gridshift.source, "concat": lambda of: gridshift.concat(opened(of), "year")}
    years = ONES.isel(time=slice(6)).rename(time="year").assign_coords(year=range(2001, 2007))
    files = save(tmp_path, [years.isel(year=[at]) for at in range(6)])
    assert total(join[how](files)) == 6
    with is_refused():
        total(join[how](files[:2] + files[3:]))


@pytest.mark.parametrize("how", JOINS)
@pytest.mark.parametrize("freq", ["D", "MS"])
def test_bounds_show_that_every_second_file_is_missing(tmp_path, how, freq):
    def step(at):
        time = ("time", edges[[at]], {"bounds": "bounds"}, {"units": "days since 2000-01-01"})
        bounds = ("time", "side"), [edges[at : at + 2]]
        return ONES.isel(time=[0]).assign_coords(time=time).assign(bounds=bounds)

    edges = xr.date_range("2001", periods=9, freq=freq)
    join, files = JOINS[how], save(tmp_path, [*map(step, range(8))])
    assert total(join(files)) == 8
    for some in (files[::2], files[:3:2]):
        with is_refused():
            total(join(some))
    assert total(join(files[::2], time_gaps="allow")) == 4


@pytest.mark.parametrize("how", JOINS)
def test_an_hour_in_every_three_recurs_even_within_one_day(tmp_path, how):
    def step(at):
        time = ("time", hours[[at]], {"bounds": "bounds"}, {"units": "hours since 2000-01-01"})
        bounds = ("time", "side"), [hours[at - 1 : at + 1]]
        return ONES.isel(time=[0]).assign_coords(time=time).assign(bounds=bounds)

    hours = xr.date_range("2001", periods=24, freq="h")
    join, files = JOINS[how], save(tmp_path, [*map(step, range(1, 24, 3))])
    assert total(join(files, time_gaps="recurring")) == 8
    with is_refused():
        total(join(files[:3] + files[4:], time_gaps="recurring"))
