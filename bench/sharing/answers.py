"""Compares results with NumPy's answers, bit for bit."""

import functools
import itertools
from concurrent.futures import ThreadPoolExecutor
from datetime import date

import numpy as np
import xarray as xr

from bench.sharing.archive import LATITUDES, LONGITUDES, VARIABLES, YEARS, Archive
from bench.sharing.traffic import QUANTILES, Request

# Of a result with more cells, this many are compared: its corners, and others at random.
MAX_CHECKED_CELLS = 20_000
MAX_BATCH_VALUES = 4_000_000
THREADS = 4


def check_all(archive: Archive, results: list[tuple[Request, str]]):
    """Checks the result that each request has in a folder. Raises if one is wrong."""
    with ThreadPoolExecutor(THREADS) as workers:
        for variable in VARIABLES:
            if own := [result for result in results if result[0].variable == variable]:
                pool = archive.decode_pool(variable)
                require_distinct_years(archive, variable, pool)
                list(workers.map(functools.partial(check, archive, pool), *zip(*own, strict=True)))


def require_distinct_years(archive: Archive, variable: str, pool: np.ndarray):
    """A result of the wrong year would pass if two years had the same answer."""
    years = [archive.steps(date(year, 1, 1), date(year + 1, 1, 1)) for year in YEARS]
    cells = pool[:, ::40, ::80]
    for name in ("p90", "mean", "max", "min"):
        answers = (compute(name, cells[archive.members[variable][steps]]) for steps in years)
        if len({answer.tobytes() for answer in answers}) < len(years):
            raise AssertionError(f"two years of {variable} have the same {name}")


def compute(name: str, series: np.ndarray) -> np.ndarray:
    """A cell is missing in all steps or in none, so NumPy need not skip missing values. The values
    lie on few enough levels for their sums to be exact."""
    series = series.astype("f8")
    if name in QUANTILES:
        return np.quantile(series, QUANTILES[name], axis=0)
    return getattr(np, name)(series, axis=0)


def check(archive: Archive, pool: np.ndarray, request: Request, folder: str):
    """Checks all labels, all counts and which cells are missing, and the values of many cells."""
    result = xr.open_zarr(folder, chunks=None).load()
    rows, columns, periods = request.area.rows, request.area.columns, request.periods()

    def require(found, expected, what: str):
        if not np.array_equal(found, expected, equal_nan=True):
            raise AssertionError(f"wrong {what} in {folder}: {request}")

    def maps(name: str) -> np.ndarray:
        array = select_statistic(result, request.variable, name)
        array = array.transpose("time", "lat", "lon", missing_dims="ignore")
        return array.values.reshape(len(periods), len(rows), len(columns))

    require(result["lat"].values.ravel(), LATITUDES[rows], "latitudes")
    require(result["lon"].values.ravel(), LONGITUDES[columns], "longitudes")
    if request.by:
        require(result["time"], np.array([label for label, *_ in periods], "M8[ns]"), "dates")
    members = [archive.members[request.variable][archive.steps(*span)] for _, *span in periods]
    counts = [len(own) * np.isfinite(pool[0][np.ix_(rows, columns)]) for own in members]
    require(maps("count"), counts, "counts")
    cells = choose_cells(len(rows), len(columns))
    batches = np.array_split(cells, 1 + len(cells) * len(members[0]) // MAX_BATCH_VALUES)
    found = {name: maps(name) for name in request.statistics}
    for name, values in found.items():
        require(np.isfinite(values), np.greater(counts, 0), f"missing cells of {name}")
    for row, column in (np.divmod(batch, len(columns)) for batch in batches):
        series = pool[:, rows[row], columns[column]]
        for name, (period, own) in itertools.product(found, enumerate(members)):
            require(found[name][period, row, column], compute(name, series[own]), name)


def choose_cells(height: int, width: int) -> np.ndarray:
    cells = height * width
    chosen = np.random.default_rng().choice(cells, min(cells, MAX_CHECKED_CELLS), replace=False)
    return np.union1d(chosen, [0, width - 1, cells - width, cells - 1])


def select_statistic(result: xr.Dataset, variable: str, name: str) -> xr.DataArray:
    long_name = f"{variable}_{'quantile' if name in QUANTILES else name}"
    array = result[long_name if long_name in result else variable]
    return array.sel(quantile=QUANTILES[name]) if "quantile" in array.dims else array
