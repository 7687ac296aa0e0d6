"""Maps xarray's frequency strings to the engine's calendar periods."""

from __future__ import annotations

from typing import Any, Literal, NamedTuple, TypeAlias

from gridshift.errors import RequestRefused

Label: TypeAlias = Literal["start", "end", "year"]
"""What names a period: its first day, its last day, or the number of its year."""


class Period(NamedTuple):
    """A calendar period ("year", "month" or "day"), and how xarray labels it."""

    name: str
    label: Label = "start"


_FREQUENCIES = {
    **dict.fromkeys(["year", "YS", "YS-JAN"], Period("year")),
    **dict.fromkeys(["month", "MS"], Period("month")),
    **dict.fromkeys(["day", "D"], Period("day")),
    **dict.fromkeys(["YE", "YE-DEC"], Period("year", "end")),
    "ME": Period("month", "end"),
}
_OPTIONS_OF_A_RESAMPLER = {"closed": None, "label": None, "origin": "start_day", "offset": None}


def period(frequency: Any) -> Period:
    """The period of a frequency such as "YS", or of an `xarray.groupers.TimeResampler`."""
    given = getattr(frequency, "freq", frequency)
    name = str(getattr(given, "freqstr", given))
    found = _FREQUENCIES.get(name.removeprefix("1"))
    if found is None:
        raise RequestRefused(
            f"cannot group by {name!r}\n"
            '  Use "YS" or "YE" for years, "MS" or "ME" for months, or "D" for days.'
        )
    side = "left" if found.label == "start" else "right"
    for option, usual in _OPTIONS_OF_A_RESAMPLER.items():
        if given is not frequency and getattr(frequency, option, usual) not in (usual, side):
            raise RequestRefused(f"cannot group with {option}\n  Periods follow the calendar.")
    return found


def grouped_by_year(group: Any) -> str:
    """The dimension of `groupby("time.year")`, the one grouping whose groups are consecutive."""
    dim, _, component = group.rpartition(".") if isinstance(group, str) else ("", "", "")
    if component != "year" or not dim:
        raise RequestRefused(
            'groupby takes only a dimension\'s year, as in groupby("time.year")\n'
            '  For a climatology, take resample(time="MS").sum() here, and then in xarray group\n'
            "  both the sums and their counts."
        )
    return dim
