"""Writes the tables that the calendar and selection tests compare with.

Run it with cftime and xarray installed: python crates/plan/tests/tables/generate.py
"""

import itertools
import random
import warnings
from pathlib import Path

import cftime
import numpy as np
import xarray as xr

CALENDARS = ["standard", "proleptic_gregorian", "julian", "noleap", "all_leap", "360_day"]
# Each with the largest value to draw.
UNITS = {
    "days since 1-1-1 0:0:0": 800_000,
    "days since 1582-10-04": 40,
    "days since 1850-01-01": 700_000,
    "hours since 1900-01-01 00:00:00.0": 1_200_000,
    "hours since 2000-02-28 12:00 -06:00": 100,
    "minutes since 1999-12-30T23:30:00+05:30": 100_000,
    "seconds since 1970-01-01T00:00:00Z": 2_000_000_000,
    "milliseconds since 2100-02-28 00:00:00 UTC": 200_000_000,
    "microseconds since 2020-01-01 00:00:00.25": 10**14,
}


def label(date):
    seconds = f":{date.second:02}.{date.microsecond * 1000 + getattr(date, 'nanosecond', 0):09}"
    seconds = seconds.rstrip("0").removesuffix(".").removesuffix(":00")
    year = f"{date.year:0{5 if date.year < 0 else 4}}"
    return f"{year}-{date.month:02}-{date.day:02} {date.hour:02}:{date.minute:02}{seconds}"


def decode(values, units, calendar):
    attributes = {"units": units, "calendar": calendar}
    return xr.decode_cf(xr.Dataset(coords={"x": ("x", values, attributes)}))


def calendar_rows():
    """Calendar, units, value, its date, and the start of its month in days since 1970."""
    draw = random.Random(1)
    for calendar, (units, most) in itertools.product(CALENDARS, UNITS.items()):
        whole = [1, *(draw.randint(-most, most) for _ in range(3))]
        fractions = [draw.randint(0, most) + 1 / 24, draw.randint(0, most) + 2 / 3]
        for value in whole + fractions:
            date = cftime.num2date(value, units, calendar)
            month = date.replace(day=1, hour=0, minute=0, second=0, microsecond=0)
            start = int(cftime.date2num(month, "days since 1970-01-01", calendar))
            if isinstance(value, float):
                # xarray leaves only some floats to cftime, and rounds the others its own way.
                date = decode([value], units, calendar).indexes["x"][0]
            yield calendar, units, repr(value), label(date), repr(start)


def selection_rows():
    """Coordinate, its values, the selection, and the indices that xarray finds."""
    hours = [0, 5, 23, 24, 24 * 31, 24 * 59 + 13, 24 * 59 + 14, 24 * 365, 24 * 366, 24 * 400]
    dates = ["1999", "2000", "2000-01", "2000-01-01", "2000-02-29T13", "2001-01", "20000102"]
    numbers = ["0.1", "0.3", "0.35", "-33.3", "71"]
    coordinates = [
        ("standard", hours, dates),
        ("360_day", hours, dates),
        ("float32", [-33.3, 0.1, 0.2, 0.3, 50], numbers),
        ("float32", [71, 0.3, 0.1, -33.3], numbers),
        ("float64", [0.1, 0.1 + 0.2, 0.35, 0.35, 80], numbers),
        ("float64", [0.3, 71, -33.3, 0.1, 5, 0.1], numbers),
        ("str", ["b", "d", "c"], ["a", "b", "c"]),
    ]
    for kind, values, labels in coordinates:
        if kind in CALENDARS:
            dataset = decode(values, "hours since 2000-01-01", kind)
        else:
            dataset = xr.Dataset(coords={"x": np.array(values, kind)})
        index = dataset.assign(index=("x", range(len(values))))["index"]
        read = float if kind.startswith("float") else str
        wanted = {text: read(text) for text in labels}
        for ends in itertools.product(["", *labels], repeat=2):
            wanted["..".join(ends)] = slice(*(read(end) if end else None for end in ends))
        for text, key in wanted.items():
            yield kind, " ".join(map(str, values)), text, found(index, key)


def found(index, key):
    try:
        at = index.sel(x=key).values.ravel()
    except KeyError:
        return "refused"
    is_one_stretch = len(at) > 0 and len(at) == at[-1] + 1 - at[0]
    return f"{at[0]}:{at[-1] + 1}" if is_one_stretch else "refused"


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    for name, rows in [("calendars", calendar_rows()), ("selections", selection_rows())]:
        text = "".join("\t".join(row) + "\n" for row in rows)
        Path(__file__).with_name(f"{name}.tsv").write_text(text)
