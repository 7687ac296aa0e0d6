"""Random time encodings, coordinates and selections, against xarray and cftime.

The values are their own indices, so that a result shows exactly which elements went into it.
"""

import os
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from hypothesis import assume, event, given, note, reject, settings
from hypothesis import strategies as st

import gridshift
from support.data.archives import write
from support.data.oracle import FREQUENCIES, Request

pytestmark = pytest.mark.filterwarnings("ignore")

EXAMPLES = int(os.environ.get("GRIDSHIFT_EXAMPLES", 40))
CALENDARS = (
    "standard",
    "Gregorian",
    "proleptic_gregorian",
    "julian",
    "noleap",
    "366_day",
    "360_day",
)
NANOSECONDS = {
    **dict.fromkeys(["days", "day", "d"], 86_400 * 10**9),
    **dict.fromkeys(["hours", "Hours", "hr"], 3600 * 10**9),
    **dict.fromkeys(["minutes", "mins"], 60 * 10**9),
    **dict.fromkeys(["seconds", "s"], 10**9),
    "milliseconds": 10**6,
    "microseconds": 10**3,
    "nanoseconds": 1,
}
DAY, MINUTE = NANOSECONDS["days"], NANOSECONDS["minutes"]
XARRAY_REFUSES = (KeyError, ValueError, TypeError, OverflowError, pd.errors.InvalidIndexError)

years = st.sampled_from([1, 850, 1582, 1677, 1850, 1900, 1970, 2000, 2261, 3000])
calendars = st.sampled_from(CALENDARS[:3]) | st.sampled_from(CALENDARS)


def joined(*parts) -> st.SearchStrategy[str]:
    """One choice from each of `parts`, in a row."""
    return st.tuples(*map(st.sampled_from, parts)).map("".join)


usual_epochs = st.builds(
    "{:04}-{:02}-{:02}{}".format,
    years,
    st.integers(1, 12),
    st.sampled_from([1, 4, 15, 28]),
    st.just("")
    | joined(
        " T",
        ["00:00:00", "00:10", "11:59:59.5", "23:47:13", "06:00:00.000001"],
        ["", "Z", " UTC", " -06:00", "+05:30"],
    ),
)
odd_epochs = st.builds(
    "{}{}{}".format,
    joined(
        ["2000", "1500", "0001", "1", "79", "-500"], ["-01-02", "-1-2", "/01/02", "0102", "-03", ""]
    ),
    st.just("")
    | joined(
        [" ", "T", "t", "_", "  "],
        ["12", "0", "00", "6", "1230", "123015", "6:5", "00:00", "0:0:0.0", "12:30:15.123456789"],
    ),
    st.just("")
    | joined(
        ["", " ", "  "],
        ["Z", "z", "UTC", "GMT", "UTC+1", "+1", "-06", "-6:00", "+0530", "-600", "0:00", "+00:00"],
    ),
)


def numbered(labels, attrs=None) -> xr.Dataset:
    values = np.arange(float(len(labels)))
    return xr.Dataset({"x": ("time", values)}, {"time": ("time", labels, attrs)})


def decoded(dataset: xr.Dataset) -> xr.Dataset:
    try:
        return xr.decode_cf(dataset).load()
    except XARRAY_REFUSES:
        return assume(False)


@st.composite
def encoded_times(draw) -> xr.Dataset:
    """Ascending times, often at the very edge of a day, as they are stored."""
    unit = draw(st.sampled_from(list(NANOSECONDS)))
    dtype = np.dtype(draw(st.sampled_from(["i8", "f8", "i4", "u4", "u8", "f4"])))
    start = draw(st.sampled_from([0, -400, 29, 54_750, 730_000])) * DAY
    start += draw(st.sampled_from([0, 10 * MINUTE, 733 * MINUTE, -1000, -500, -1]))
    step = draw(st.sampled_from([DAY, DAY // 24, 37 * MINUTE, 11 * DAY, 10**8, 1]))
    steps = draw(st.lists(st.sampled_from([1, 1, 1, 2, 9]), min_size=1, max_size=40))
    offsets = [start + step * int(count) for count in np.cumsum([0, *steps])]
    if dtype.kind == "f":
        values = [offset / NANOSECONDS[unit] for offset in offsets]
    else:
        values = [offset // NANOSECONDS[unit] for offset in offsets]
        assume(np.iinfo(dtype).min <= values[0] and values[-1] <= np.iinfo(dtype).max)
        # xarray rounds these through float64 on their way to cftime. Gridshift does not.
        assume(unit == "nanoseconds" or values[-1] < 2**53)
    attrs = {"units": f"{unit} since {draw(usual_epochs)}", "calendar": draw(calendars)}
    attrs |= draw(st.sampled_from([{}, {}, {}, {"scale_factor": 0.7, "add_offset": 0.1}]))
    if dtype.kind == "f":
        attrs["_FillValue"] = np.nan  # xarray would add it in writing, and it changes the scaling.
    return numbered(np.unique(np.array(values, dtype)), attrs)


@st.composite
def time_labels(draw, index: pd.Index):
    """One of the times as an object, or as text that is cut short."""
    time = draw(st.sampled_from(list(index)))
    text = time.isoformat()
    forms = [time, *(text[:length] for length in (4, 7, 10, 13, 16, 19) if time.year > 0)]
    return draw(st.sampled_from([*forms, time.to_datetime64()] if hasattr(time, "tz") else forms))


def selections(labels: st.SearchStrategy, nearest: st.SearchStrategy) -> st.SearchStrategy[dict]:
    """Keywords for `sel`."""
    ends = labels | st.none()
    exact = (labels | st.builds(slice, ends, ends)).map(lambda at: {"time": at})
    return exact | nearest.map(lambda at: {"time": at, "method": "nearest"})


def has_disputed_day(stored: xr.Dataset) -> bool:
    """Whether pandas and cftime put a time on different days, for which a source is refused."""
    by_cftime = xr.decode_cf(stored, decode_times=xr.coders.CFDatetimeCoder(use_cftime=True))
    return bool((by_cftime["time"].dt.day.values != decoded(stored)["time"].dt.day.values).any())


def compare(cluster, stored: xr.Dataset, expression: Callable, may_refuse=False):
    """`expression` must give what xarray gives, or be refused where xarray has no answer."""
    note(f"{stored['time'].attrs} {stored['time'].values!r}")
    try:
        with xr.set_options(use_flox=False):
            expected = expression(decoded(stored)["x"])
    except XARRAY_REFUSES:
        expected = assume(False)
    with tempfile.TemporaryDirectory() as home:
        source = gridshift.source(write(stored, Path(home, "in"), {"time": 16}))
        try:
            result = (
                expression(source["x"]).to_zarr(Path(home, "out"), cluster=cluster.location).load()
            )
        except gridshift.RequestRefused as refusal:
            event("refused")
            if "different days" in str(refusal):
                assert has_disputed_day(stored)
                reject()
            has_gaps = expected.size > 1 and (np.diff(expected) != 1).any()
            if may_refuse or has_gaps or not expected.size:
                return None
            raise
    assert result["x"].dims == expected.dims
    np.testing.assert_array_equal(result["x"], expected)
    assert shown(result["time"]) == shown(expected["time"])
    return result


def shown(labels: xr.DataArray) -> list[str]:
    """Normalises dates, whether xarray has made them NumPy's or cftime's."""
    values = pd.Index(labels.values.ravel())
    return [label.isoformat() if hasattr(label, "isoformat") else repr(label) for label in values]


@settings(max_examples=EXAMPLES)
@given(stored=encoded_times(), period=st.sampled_from(list(FREQUENCIES.values())))
def test_periods_in_any_time_encoding(cluster, stored, period):
    result = compare(cluster, stored, lambda x: x.resample(time=period).max())

    bounds, first = result["time_bounds"], result.indexes["time"][0]
    calendar = stored["time"].attrs["calendar"].lower()
    start = f"{first.year:0{4 + (first.year < 0)}}-{first.month:02}-{first.day:02}"
    edges = xr.date_range(
        start, periods=len(bounds) + 1, freq=period, calendar=calendar, use_cftime=True
    )
    edges = shown(xr.DataArray(edges))
    assert (shown(bounds[:, 0]), shown(bounds[:, 1])) == (edges[:-1], edges[1:])


@settings(max_examples=EXAMPLES)
@given(stored=encoded_times(), data=st.data())
def test_selections_in_any_time_encoding(cluster, stored, data):
    index = decoded(stored).indexes["time"]
    assume(index[0] < index[-1])  # xarray takes cftime dates that are all equal to descend.
    chosen = data.draw(selections(time_labels(index), time_labels(index)))
    compare(cluster, stored, lambda x: x.sel(**chosen))


@settings(max_examples=EXAMPLES)
@given(unit=st.sampled_from(["hours", "hr"]), epoch=odd_epochs, calendar=calendars)
def test_any_spelling_of_an_epoch_is_read_as_by_xarray_or_refused(cluster, unit, epoch, calendar):
    stored = numbered([0, 1], {"units": f"{unit} since {epoch}", "calendar": calendar})
    first = decoded(stored).indexes["time"][0]
    # A slice, which unlike a single label is not refused for missing the time by a little.
    for ends in (slice(None, first), slice(first, None)):
        compare(cluster, stored, lambda x, ends=ends: x.sel(time=ends), may_refuse=True)


@st.composite
def coordinates(draw) -> tuple[np.ndarray, st.SearchStrategy]:
    """Labels of any type and order, and what to look for among them."""
    dtype = np.dtype(draw(st.sampled_from(["i8", "u8", "i1", "u2", "i4", "f4", "f8", "U3"])))
    if dtype.kind in "iu":
        least, most = np.iinfo(dtype).min, np.iinfo(dtype).max
        first = draw(st.sampled_from([least, 0, most // 2, most - 30]))
        labels = st.integers(first, first + 30)
        wanted = labels | labels.map(dtype.type)
        if abs(first) < 2**50:
            wanted |= labels.map(lambda label: label + 0.5) | labels.map(float)
    elif dtype.kind == "f":
        labels = st.integers(-15, 15).map(lambda tenths: tenths / 10)
        wanted = labels | labels.map(np.float32) | labels.map(lambda label: label + 0.03)
    else:
        wanted = labels = st.text("ab1Å-", min_size=1, max_size=3)
    values = np.array(draw(st.lists(labels, min_size=1, max_size=12)), dtype)
    orders = [np.unique(values), np.unique(values)[::-1], np.sort(values), values]
    return draw(st.sampled_from(orders)), wanted | st.sampled_from(values.tolist())


@settings(max_examples=EXAMPLES)
@given(data=st.data())
def test_selections_in_any_coordinate(cluster, data):
    labels, wanted = data.draw(coordinates())
    chosen = data.draw(selections(wanted, wanted))
    # pandas subtracts in the labels' own type, where an unsigned distance wraps around. And text
    # has no nearest.
    assume("method" not in chosen or labels.dtype.kind in "if")
    compare(cluster, numbered(labels), lambda x: x.sel(**chosen))


@settings(max_examples=EXAMPLES)
@given(stored=encoded_times(), data=st.data())
def test_a_result_is_a_source(cluster, stored, data):
    """Such as the daily maximum, and then its 90th percentile in each year."""
    # pandas cannot resample a period that reaches beyond the range of `datetime64[ns]`.
    assume(not {1677, 2261, 2262} & {time.year for time in decoded(stored).indexes["time"]})
    ops = st.sampled_from(["max", "mean", "count", "quantile:0.9"])
    periods = st.sampled_from(list(FREQUENCIES))
    reductions = st.builds(lambda op, by: Request(("x",), reduce=(op,), by=by), ops, periods)
    later = st.just(Request(("x",), chunks={"time": 3})) | st.just(Request(("x",), reduce=("sum",)))
    requests = [data.draw(reductions), *data.draw(st.lists(reductions, max_size=1))]
    requests.append(data.draw(reductions | later))
    with tempfile.TemporaryDirectory() as home:
        source = write(stored, Path(home, "in"), {"time": 16})
        for step, request in enumerate(requests):
            dest = Path(home, f"out{step}")
            outcome = cluster.run(source, dest, *request, status=None)
            if step == 0 and "different days" in (outcome["error"] or ""):
                assert has_disputed_day(stored)
                reject()
            assert outcome.get("state") == "committed", outcome
            request.check(source, dest)
            assert next(iter(xr.open_zarr(dest).data_vars)) == "x"
            source = dest
