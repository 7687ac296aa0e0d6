"""The 27 climate indices, as `docs/climate.md` defines them, in xarray and NumPy."""

import datetime
import itertools

import numpy as np
import xarray as xr

import gridshift

COUNTS = {"fd": np.less, "id": np.less, "su": np.greater, "tr": np.greater}
EXTREMES = {"txx": "max", "tnx": "max", "txn": "min", "tnn": "min", "rx1day": "max"}
WET_DAYS = {"r10mm": 10, "r20mm": 20, "rnnmm": None}
OF_PERCENTILES = {"tn10p": 10, "tx10p": 10, "csdi": 10, "tn90p": 90, "tx90p": 90, "wsdi": 90}
OF_WET_PERCENTILES = {"r95ptot": 95, "r99ptot": 99}
SPELLS = ["cdd", "cwd", "gsl"]
SUMS = ["rx5day", "sdii", "prcptot", "dtr"]
OF_RAIN = {*WET_DAYS, *OF_WET_PERCENTILES, "rx1day", "rx5day", "sdii", "prcptot", "cdd", "cwd"}


def index(x, name, freq, skipna, **options):
    """An index of the daily maxima of `x`, which are taken for degrees Celsius or millimetres."""
    daily, lows = x.resample(time="D").max(), x.resample(time="D").min()
    if isinstance(x, gridshift.DataArray):
        units = "mm/d" if name in OF_RAIN else "degC"
        inputs = [own.assign_attrs(units=units) for own in [lows] * (name == "dtr") + [daily]]
        result = getattr(gridshift.climate, name)(*inputs, freq=freq, skipna=skipna, **options)
        return (result * 1.0).rename(x.name or "x")
    if name == "dtr":
        daily = daily - lows
    if name in OF_PERCENTILES:
        limits = _percentiles(daily, OF_PERCENTILES[name], options["base"])
        is_beyond = daily > limits if OF_PERCENTILES[name] > 50 else daily < limits
        least = 6 if name.endswith("di") else 1
        result = _of_runs(is_beyond, freq, lambda runs: sum(run for run in runs if run >= least))
        daily = daily.where(limits.notnull())
    else:
        result = _of_days(daily, name, freq, **options)
    result = result if skipna else result.where(_is_whole(daily, freq))
    result = (result * 1.0).transpose(*daily.dims).drop_attrs(deep=False).rename(x.name or "x")
    return with_axes_of(x, result)


def with_axes_of(x, result):
    """`result`, whose coordinates have their axes as in `x`. A model's steps have changed those."""
    kept = [key for key in result.coords if key in x.coords and result[key].ndim > 1]
    ordered = {key: result[key].variable for key in kept}
    return result.assign_coords(
        {
            key: own.transpose(*x[key].dims, ..., missing_dims="ignore")
            for key, own in ordered.items()
        }
    )


def _of_days(daily, name, freq, thresh=None, base=None):
    def each(values):
        return values.resample(time=freq)

    if name in COUNTS:
        return each(COUNTS[name](daily, thresh)).sum()
    if name in EXTREMES:
        return getattr(each(daily), EXTREMES[name])()
    if name in WET_DAYS:
        return each(daily >= (WET_DAYS[name] or thresh)).sum()
    if name in OF_WET_PERCENTILES:
        wet = daily.where(daily >= 1).sel(time=base).astype(float)
        limit = wet.quantile(OF_WET_PERCENTILES[name] / 100, "time", method="median_unbiased")
        return each(daily.where(daily > limit.drop_vars("quantile"), 0)).sum()
    return {
        "cdd": lambda: _of_runs(daily < 1, freq, max),
        "cwd": lambda: _of_runs(daily >= 1, freq, max),
        "gsl": lambda: each(daily >= thresh).map(_growing_season),
        "rx5day": lambda: each(daily.rolling(time=5).sum()).max(),
        "sdii": lambda: each(daily.where(daily >= 1)).mean(),
        "prcptot": lambda: each(daily.where(daily >= 1, 0)).sum(),
        "dtr": lambda: each(daily).mean(),
    }[name]()


def of_each_series(function, x, dim="time"):
    return xr.apply_ufunc(function, x, input_core_dims=[[dim]], vectorize=True, keep_attrs=False)


def run_lengths(series):
    return [len(list(run)) for holds, run in itertools.groupby(series, bool) if holds]


def _of_runs(holds, freq, summary):
    def of(series):
        return summary([0, *run_lengths(series)])

    return holds.resample(time=freq).map(lambda period: of_each_series(of, period))


def _growing_season(is_warm):
    dates = list(is_warm.time.dt.strftime("%m-%d").values)

    def of(series):
        days = "".join("cw"[bool(day)] for day in series)
        if "07-01" not in dates or not 0 <= days.find("w" * 6) < dates.index("07-01"):
            return 0
        end = days.find("c" * 6, dates.index("07-01"))
        return (len(days) if end < 0 else end) - days.find("w" * 6)

    return of_each_series(of, is_warm)


def _percentiles(daily, per, base):
    """For each day, the percentile of the five days around its day of the year in `base`."""
    days = daily.sel(time=base).astype(float).reset_coords(drop=True)
    windows = days.rolling(time=5, center=True).construct("w").transpose("time", "w", ...).values
    ordinals, wanted = days.time.dt.dayofyear.values, daily.time.dt.dayofyear.values
    table = np.array(
        [
            np.nanquantile(windows[ordinals == day], per / 100, (0, 1), method="median_unbiased")
            for day in range(1, min(wanted.max(), 365) + 1)
        ]
    )
    if wanted.max() == 366:  # The first 365 days are stretched over 366.
        places = np.arange(366) * 364 / 365
        low, high = table[np.floor(places).astype(int)], table[np.ceil(places).astype(int)]
        table = low + ((high - low).T * (places % 1)).T
    return daily.transpose("time", ...).copy(data=table[wanted - 1])


def _is_whole(daily, freq):
    """Whether a period has a value for each day of the calendar."""
    days, day = daily.indexes["time"], datetime.timedelta(days=1)
    longer = np.array([days[0] - day, *days, days[-1] + day])
    lengths = xr.DataArray(np.ones(longer.size), {"time": longer}).resample(time=freq).sum()
    return daily.resample(time=freq).count() == lengths
