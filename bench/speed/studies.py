"""Studies of several steps, from their first line to values in memory, beside xarray on Dask.

Each run has a fresh process, so building the request, trials and process starts all count.
"""

import argparse
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import dask.array
import numpy as np
import pandas as pd
import xarray as xr

import gridshift

DAYS = pd.date_range("2001", "2012-12-31")


def write(path: Path, rows: int):
    """Stores daily maps of temperature, unless they are there."""
    if path.exists():
        return
    lat, lon = np.linspace(-70, 70, rows), np.arange(2 * rows) * 180 / rows
    shape = len(DAYS), len(lat), len(lon)
    noise = dask.array.random.default_rng(0).standard_normal(shape, (30, -1, -1), dtype="f4")
    tas = xr.DataArray(285 + 6 * noise, {"time": DAYS, "lat": lat, "lon": lon}, name="tas")
    tas.to_zarr(path, zarr_format=2)


def warmest_week(_, tas):
    """Several stages, each of which stores as much as it reads."""
    change = tas.rolling(time=7).mean().diff("time")
    return change.rolling(time=3).max().resample(time="YS").max()


def scores_by_month(lib, tas):
    """Many small calls of a function."""

    def scores(month):
        anomaly = (month - month.mean("time")) / month.std("time")
        return lib.apply_ufunc(np.tanh, anomaly, dask="parallelized", output_dtypes=[float])

    return tas.resample(time="MS").mean().groupby("time.month").map(scores)


def median_slope(values):
    first, second = np.triu_indices(len(values), 1)
    return np.median((values[second] - values[first]) / (second - first))


def robust_trend(lib, tas):
    """A loop in Python over the cells."""
    yearly = tas.resample(time="YS").mean().chunk(time=-1)
    options = {"vectorize": True, "dask": "parallelized", "output_dtypes": [float]}
    return lib.apply_ufunc(median_slope, yearly, input_core_dims=[["time"]], **options)


def weighted_by_daylight(_, tas):
    """An operand that is worked out from the coordinates, and is larger than the input."""
    season = np.cos(2 * np.pi * tas.time.dt.dayofyear / 365)
    light = 2 - np.sin(np.deg2rad(tas.lat)) * season + np.cos(np.deg2rad(tas.lon)) / 10
    return (tas * light).mean("time")


STUDIES = {
    study.__name__: study
    for study in (warmest_week, scores_by_month, robust_trend, weighted_by_daylight)
}


def timed(name: str, engine: str, path: Path) -> tuple[float, xr.DataArray]:
    start = time.perf_counter()
    lib = gridshift if engine == "gridshift" else xr
    result = STUDIES[name](lib, lib.open_zarr(path).tas).compute()
    return time.perf_counter() - start, result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="keeps the archive: 1.1 GB with the default rows")
    parser.add_argument("--studies", nargs="*", choices=STUDIES, default=list(STUDIES))
    parser.add_argument("--rows", type=int, default=180)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    write(path := options.folder / f"tas-{options.rows}.zarr", options.rows)
    with ProcessPoolExecutor(
        1, multiprocessing.get_context("spawn"), max_tasks_per_child=1
    ) as pool:
        for name in options.studies:
            seconds, results = {"gridshift": [], "dask": []}, {}
            for engine in [*seconds] * options.repeats:
                elapsed, results[engine] = pool.submit(timed, name, engine, path).result()
                seconds[engine].append(round(elapsed, 2))
            # xarray adds in float32.
            xr.testing.assert_allclose(*results.values(), rtol=1e-3, atol=1e-3)
            print(name, seconds, flush=True)


if __name__ == "__main__":
    main()
