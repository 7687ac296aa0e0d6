"""The 27 indices of the ETCCDI, as xclim defines them. Each takes daily values, and is lazy.

All take `freq`, the periods of the result. A period with a missing day is NaN, unless `skipna`.
Thresholds are in degrees Celsius and in millimetres a day, whatever the units of the input.
"""

from __future__ import annotations

import re
from typing import Any, TypedDict, Unpack

import numpy as np
import xarray as xr

from gridshift.api.dataset import DataArray
from gridshift.api.functions import where
from gridshift.climate.daily import along_days, along_spells, days_of
from gridshift.climate.percentiles import (
    Convention,
    base_days,
    bootstrapped,
    exceeds,
    percentile_doy,
)
from gridshift.climate.periods import Periods
from gridshift.climate.units import from_celsius, kelvins_in_a_degree, millimetres, weak
from gridshift.errors import RequestRefused, UnsupportedArgument

_SPELL_DAYS = 6
_WET_MM = 1.0


class Options(TypedDict, total=False):
    """What every index takes."""

    freq: str
    """The periods: "YS" by default, or such as "YS-JUL", "QS-DEC" and "MS"."""
    skipna: bool
    """Whether a period that lacks some days gets a value from the others."""


class PercentileOptions(Options, total=False):
    """What the indices of a day-of-year percentile also take."""

    convention: Convention
    window: int
    """The days around each day of the year: 5 by default."""


def _periods(daily: DataArray, options: Options) -> Periods:
    if unknown := options.keys() - Options.__annotations__.keys():
        raise UnsupportedArgument(f"this index takes no keyword {min(unknown)!r}")
    return Periods(daily, options.get("freq", "YS"), options.get("skipna", False))


def _named(result: DataArray, name: str, units: str | None) -> DataArray:
    """`result` as an expression, which is stored without the count of its last reduction."""
    attributes = {"units": units} if units else {}
    return result.rename(name)._each(lambda index: index.with_quantity(index, attributes))


def _count(name: str, daily: DataArray, holds: DataArray, options: Options) -> DataArray:
    return _named(_periods(daily, options).reduce(holds, "sum"), name, "days")


def _extreme(name: str, daily: DataArray, which: str, options: Options) -> DataArray:
    return _named(_periods(daily, options).reduce(daily, which), name, daily.attrs.get("units"))


@along_days
def fd(tasmin: DataArray, thresh: float = 0, **options: Unpack[Options]) -> DataArray:
    """Frost days: the days whose minimum is below 0 °C."""
    return _count("fd", tasmin, tasmin < from_celsius(thresh, tasmin), options)


@along_days
def su(tasmax: DataArray, thresh: float = 25, **options: Unpack[Options]) -> DataArray:
    """Summer days: the days whose maximum is above 25 °C."""
    return _count("su", tasmax, tasmax > from_celsius(thresh, tasmax), options)


@along_days
def id(tasmax: DataArray, thresh: float = 0, **options: Unpack[Options]) -> DataArray:
    """Icing days: the days whose maximum is below 0 °C."""
    return _count("id", tasmax, tasmax < from_celsius(thresh, tasmax), options)


@along_days
def tr(tasmin: DataArray, thresh: float = 20, **options: Unpack[Options]) -> DataArray:
    """Tropical nights: the days whose minimum is above 20 °C."""
    return _count("tr", tasmin, tasmin > from_celsius(thresh, tasmin), options)


@along_spells
def gsl(
    tas: DataArray, thresh: float = 5, mid_date: str = "07-01", **options: Unpack[Options]
) -> DataArray:
    """Growing season length: from the first six days with a mean of at least 5 °C, which begin
    before `mid_date`, to the first six from that date on that are colder.

    In the southern hemisphere, give `freq="YS-JUL"` and `mid_date="01-01"`.
    """
    periods = _periods(tas, options)
    if not periods.freq.startswith("Y"):
        raise RequestRefused('the growing season needs periods of a year, such as freq="YS"')
    lengths, mid_date = periods.days.values, _day_of_every_year(mid_date, periods.time)
    dates = np.split(periods.time.dt.strftime("%m-%d").values, np.cumsum(lengths)[:-1])
    middles = [
        own.argmax() if own.any() else np.nan for own in (year == mid_date for year in dates)
    ]
    # Each window of six days is known by its first day, which is counted from the period's start.
    starts = np.concatenate([np.arange(days) - (_SPELL_DAYS - 1.0) for days in lengths])
    start, middle = periods.time.copy(data=starts), np.repeat(middles, lengths)
    warm_days = (tas >= from_celsius(thresh, tas)).rolling(time=_SPELL_DAYS).sum()

    def first(count: int, is_allowed: np.ndarray) -> Any:
        days = where(warm_days == count, start.where(is_allowed).drop_attrs(), np.nan)
        return periods.group(days).min()

    begin, end = first(_SPELL_DAYS, (starts >= 0) & (starts < middle)), first(0, starts >= middle)
    return _named(periods.mask((end.fillna(periods.days) - begin).fillna(0)), "gsl", "days")


def _day_of_every_year(date: str, time: xr.DataArray) -> str:
    """`date`, written as MM-DD."""
    found = re.fullmatch(r"(\d\d?)-(\d\d?)", str(date))
    padded = "-".join(part.zfill(2) for part in found.groups()) if found else ""
    year = xr.date_range("2001", "2002", calendar=time.dt.calendar, use_cftime=True)
    if padded not in year.strftime("%m-%d"):
        raise RequestRefused(f'mid_date must be a day of every year, like "07-01", not {date!r}')
    return padded


@along_days
def txx(tasmax: DataArray, **options: Unpack[Options]) -> DataArray:
    """The highest daily maximum."""
    return _extreme("txx", tasmax, "max", options)


@along_days
def tnx(tasmin: DataArray, **options: Unpack[Options]) -> DataArray:
    """The highest daily minimum."""
    return _extreme("tnx", tasmin, "max", options)


@along_days
def txn(tasmax: DataArray, **options: Unpack[Options]) -> DataArray:
    """The lowest daily maximum."""
    return _extreme("txn", tasmax, "min", options)


@along_days
def tnn(tasmin: DataArray, **options: Unpack[Options]) -> DataArray:
    """The lowest daily minimum."""
    return _extreme("tnn", tasmin, "min", options)


@along_days
def dtr(tasmin: DataArray, tasmax: DataArray, **options: Unpack[Options]) -> DataArray:
    """Daily temperature range: the mean of the maximum minus the minimum."""
    if from_celsius(0, tasmin) != from_celsius(0, tasmax):
        raise RequestRefused("tasmin and tasmax have different units\n  Convert one of them.")
    spread = tasmax - tasmin
    mean, kelvins = _periods(spread, options).reduce(spread, "mean"), kelvins_in_a_degree(tasmax)
    return _named(mean if kelvins == 1 else mean * kelvins, "dtr", "K")


def _beyond(
    daily: DataArray, per: int, base: slice, options: Any, bootstrap: bool = False
) -> tuple[DataArray, Periods]:
    """Whether each day lies beyond its percentile, which is above it for 90 and below it for 10.

    Unless missing days are left out, a day is missing if its value or its percentile is.
    """
    own = {key: options[key] for key in ("window", "convention") if key in options}
    periods = _periods(daily, {key: it for key, it in options.items() if key not in own})  # type: ignore[arg-type]
    thresholds = percentile_doy(daily, per=per, base=base, **own)
    return exceeds(daily, thresholds, per > 50, not periods.skipna, bootstrap), periods


def _days_beyond(
    name: str, daily: DataArray, per: int, base: slice, bootstrap: bool, options: PercentileOptions
) -> DataArray:
    is_beyond, periods = _beyond(daily, per, base, options, bootstrap)
    if not bootstrap:
        return _named(periods.reduce(is_beyond, "sum", has_gaps=True), name, "days")
    window, convention = options.get("window"), options.get("convention", "xclim")
    base_days = daily._pinned(["time"], ()).sel(time=base)
    shares = bootstrapped(base_days, per, window, convention, per > 50)
    is_outside = ~daily.indexes["time"].isin(shares.indexes["time"])
    if not is_outside.any():
        return _named(periods.reduce(shares, "sum", has_gaps=True), name, "days")
    return _named(periods.sum_of_both(shares, is_beyond.isel(time=is_outside)), name, "days")


def _days_in_spells(
    name: str, daily: DataArray, per: int, base: slice, options: PercentileOptions
) -> DataArray:
    is_beyond, periods = _beyond(daily, per, base, options)
    days = periods.reduce(is_beyond, "count_in_runs", has_gaps=True, min_length=_SPELL_DAYS)
    return _named(days, name, "days")


@along_days
def tn10p(
    tasmin: DataArray, base: slice, bootstrap: bool = False, **options: Unpack[PercentileOptions]
) -> DataArray:
    """Cold nights: the number of days whose minimum is below the 10th percentile. See `tx90p`."""
    return _days_beyond("tn10p", tasmin, 10, base, bootstrap, options)


@along_days
def tx10p(
    tasmax: DataArray, base: slice, bootstrap: bool = False, **options: Unpack[PercentileOptions]
) -> DataArray:
    """Cold days: the number of days whose maximum is below the 10th percentile. See `tx90p`."""
    return _days_beyond("tx10p", tasmax, 10, base, bootstrap, options)


@along_days
def tn90p(
    tasmin: DataArray, base: slice, bootstrap: bool = False, **options: Unpack[PercentileOptions]
) -> DataArray:
    """Warm nights: the number of days whose minimum is above the 90th percentile. See `tx90p`."""
    return _days_beyond("tn90p", tasmin, 90, base, bootstrap, options)


@along_days
def tx90p(
    tasmax: DataArray, base: slice, bootstrap: bool = False, **options: Unpack[PercentileOptions]
) -> DataArray:
    """Warm days: the number of days whose maximum is above the 90th percentile.

    The percentile is that of the day of the year in `base`, such as `slice("1961", "1990")`. With
    `bootstrap`, a year in that period is compared with percentiles in which each other year takes
    its place, and gets the mean count. ETCCDI asks for that; as in xclim, it is off by default.
    """
    return _days_beyond("tx90p", tasmax, 90, base, bootstrap, options)


@along_spells
def wsdi(tasmax: DataArray, base: slice, **options: Unpack[PercentileOptions]) -> DataArray:
    """Warm spell duration: the days in runs of at least six above the 90th percentile."""
    return _days_in_spells("wsdi", tasmax, 90, base, options)


@along_spells
def csdi(tasmin: DataArray, base: slice, **options: Unpack[PercentileOptions]) -> DataArray:
    """Cold spell duration: the days in runs of at least six below the 10th percentile."""
    return _days_in_spells("csdi", tasmin, 10, base, options)


def _is_wet(pr: DataArray, mm: float = _WET_MM) -> Any:
    return pr >= weak(mm) / millimetres(pr)


def _total(name: str, pr: DataArray, counts: DataArray, options: Options) -> DataArray:
    total = _periods(pr, options).reduce(pr.where(counts, 0), "sum")
    return _named(total * millimetres(pr), name, "mm")


@along_days
def rx1day(pr: DataArray, **options: Unpack[Options]) -> DataArray:
    """The most precipitation in one day."""
    return _named(_periods(pr, options).reduce(pr, "max") * millimetres(pr), "rx1day", "mm")


@along_days
def rx5day(pr: DataArray, **options: Unpack[Options]) -> DataArray:
    """The most precipitation in five days, which count in the period of their last."""
    periods = _periods(pr, options)
    most = periods.group(pr.rolling(time=5).sum()).max()
    return _named(periods.mask(most * millimetres(pr)), "rx5day", "mm")


@along_days
def sdii(pr: DataArray, **options: Unpack[Options]) -> DataArray:
    """Simple daily intensity: the mean precipitation of the days with at least 1 mm."""
    periods = _periods(pr, options)
    mean = periods.group(pr.where(_is_wet(pr))).mean()
    return _named(periods.mask(mean * millimetres(pr)), "sdii", "mm d-1")


@along_days
def rnnmm(pr: DataArray, thresh: float, **options: Unpack[Options]) -> DataArray:
    """The days with at least `thresh` millimetres."""
    return _count(f"r{thresh:g}mm", pr, _is_wet(pr, thresh), options)


def r10mm(pr: DataArray, **options: Unpack[Options]) -> DataArray:
    """The days with at least 10 mm."""
    return rnnmm(pr, 10, **options)


def r20mm(pr: DataArray, **options: Unpack[Options]) -> DataArray:
    """The days with at least 20 mm."""
    return rnnmm(pr, 20, **options)


@along_spells
def cdd(pr: DataArray, **options: Unpack[Options]) -> DataArray:
    """The longest run of days with less than 1 mm. A run ends with its period."""
    is_dry = pr < _WET_MM / millimetres(pr)
    return _named(_periods(pr, options).reduce(is_dry, "longest_run"), "cdd", "days")


@along_spells
def cwd(pr: DataArray, **options: Unpack[Options]) -> DataArray:
    """The longest run of days with at least 1 mm. A run ends with its period."""
    return _named(_periods(pr, options).reduce(_is_wet(pr), "longest_run"), "cwd", "days")


def _above_wet_percentile(pr: DataArray, per: int, base: slice, options: Options) -> DataArray:
    positions = base_days(days_of(pr), base)
    in_base = pr.sel(time=base)
    wet = in_base.where(_is_wet(in_base))
    if (np.diff(positions) == 1).all():  # Another archive may have less than a year of this span.
        wet = Periods(in_base, "YS", skipna=False).checked(wet)
    limit = wet.quantile(per / 100, "time", method="median_unbiased").drop_vars("quantile")
    return _total(f"r{per}ptot", pr, pr > limit, options)


@along_days
def r95ptot(pr: DataArray, base: slice, **options: Unpack[Options]) -> DataArray:
    """The precipitation of the days above the 95th percentile of the wet days in `base`."""
    return _above_wet_percentile(pr, 95, base, options)


@along_days
def r99ptot(pr: DataArray, base: slice, **options: Unpack[Options]) -> DataArray:
    """The precipitation of the days above the 99th percentile of the wet days in `base`."""
    return _above_wet_percentile(pr, 99, base, options)


@along_days
def prcptot(pr: DataArray, **options: Unpack[Options]) -> DataArray:
    """The precipitation of the days with at least 1 mm."""
    return _total("prcptot", pr, _is_wet(pr), options)
