"""The right answers to the one-machine jobs, by NumPy, from the stored chunks' raw bytes.

Every answer is an array of year by latitude by longitude. A rechunk's holds a checksum of each
cell's series, in which a changed or misplaced hour shows.
"""

import calendar
import itertools
import multiprocessing
import warnings
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import zarr

from bench.common.fields import MIDDLE_K, STEP_K

YEARS = (2019, 2020)
TILE = 75
QUANTILES = {"p90": 0.9, "median": 0.5, "mean": None, "rechunk": None}
BAND_ROWS = 10


def checksum(series: np.ndarray) -> np.ndarray:
    odd_weights = np.random.default_rng(0).integers(0, 2**32, len(series), dtype="u4") | 1
    return np.einsum("t,tyx->yx", odd_weights, series.view("u4"))


def answer_band(source: Path, hours: range, rows: range, width: int, jobs) -> dict:
    band = np.empty((len(hours), len(rows), width), "<f4")
    for hour, into in zip(hours, band, strict=True):
        with open(source / f"t2m/c/{hour}/0/0", "rb", buffering=0) as chunk:
            chunk.seek(rows.start * width * 4)
            chunk.readinto(into)
    cells = np.ascontiguousarray(band.transpose(1, 2, 0), "f8")
    warnings.simplefilter("ignore")  # NumPy warns of cells with no value.
    quantile = np.nanquantile if np.isnan(cells).any() else np.quantile

    def answer(job: str) -> np.ndarray:
        if job == "rechunk":
            return checksum(band)
        return np.nanmean(cells, axis=-1) if job == "mean" else quantile(cells, QUANTILES[job], -1)

    return {job: answer(job) for job in jobs}


def pool() -> ProcessPoolExecutor:
    return ProcessPoolExecutor(16, multiprocessing.get_context("forkserver"))


def expected(source: Path, jobs) -> dict[str, np.ndarray]:
    _, height, width = zarr.open_array(source / "t2m", mode="r").shape
    edges = itertools.accumulate((24 * (365 + calendar.isleap(y)) for y in YEARS), initial=0)
    with pool() as workers:
        bands = [
            workers.submit(answer_band, source, range(*hours), rows, width, jobs)
            for hours in itertools.pairwise(edges)
            for rows in (
                range(height)[top : top + BAND_ROWS] for top in range(0, height, BAND_ROWS)
            )
        ]
    shape = (len(YEARS), height, width)
    return {job: np.vstack([band.result()[job] for band in bands]).reshape(shape) for job in jobs}


def cached(folder: Path, jobs) -> dict[str, np.ndarray]:
    """The answers for the uncompressed store in `folder`, which are computed only once."""
    if missing := [job for job in jobs if not (folder / f"{job}.npy").exists()]:
        for job, answer in expected(folder / "none", missing).items():
            np.save(folder / f"{job}.npy", answer)
    return {job: np.load(folder / f"{job}.npy") for job in jobs}


def checksum_tile(array: Path, top: int, left: int) -> np.ndarray:
    tile = zarr.open_array(array, mode="r")[:, top : top + TILE, left : left + TILE]
    return checksum((tile * STEP_K + MIDDLE_K).astype("f4") if tile.dtype == "i2" else tile)


def found(dest: Path, job: str) -> np.ndarray:
    if job != "rechunk":
        return zarr.open_array(dest / "t2m", mode="r")[:]
    arrays = [dest / f"{year}/t2m" for year in YEARS]
    tops, lefts = (range(0, size, TILE) for size in zarr.open_array(arrays[0], mode="r").shape[1:])
    with pool() as workers:
        rows = [
            [workers.submit(checksum_tile, array, top, left) for left in lefts]
            for array in arrays
            for top in tops
        ]
    stacked = np.block([[tile.result() for tile in row] for row in rows])
    return stacked.reshape(len(YEARS), -1, stacked.shape[-1])
