"""Checks a yearly quantile or median of a synth:// source that is too large to compute again.

Every cell's count of valid values, and the answer in random cells, must equal what the source's
reference formula gives, bit for bit. DEST may be s3://, with the usual AWS environment variables.
"""

import argparse
import ctypes
import functools
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

import numpy as np
import xarray as xr

from support.data.synthetic_reference import hours_of, noise_keys, values


@functools.cache
def count_valid():
    code, words = Path(__file__).with_name("valid_counts.c"), np.ctypeslib.ndpointer
    with tempfile.NamedTemporaryFile(suffix=".so") as library:
        compiler = ("cc", "-shared", "-fPIC", "-O3", "-march=native")
        subprocess.run([*compiler, "-o", library.name, code], check=True)
        function = ctypes.CDLL(library.name).count_valid
    function.argtypes = (words("u8"), ctypes.c_uint32, words("u4"), ctypes.c_uint32)
    return function


def check_counts(counts: xr.DataArray, hours: np.ndarray, seed: int, first_row=0):
    """`counts` begins at the source's `first_row`, and at its first column."""
    expected, count = np.zeros(counts.shape, "u4"), count_valid()

    def count_row(row: int):
        keys = noise_keys(seed, hours, first_row + row)
        count(keys, len(hours), expected[row], counts.shape[1])

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(count_row, range(len(expected))))
    if len(wrong := np.argwhere(counts.values != expected)):
        raise SystemExit(f"{len(wrong)} counts are wrong, the first at (lat, lon) {wrong[0]}")


def check_cells(year: xr.Dataset, hours: np.ndarray, seed: int, grid, quantile: float, cells):
    """`year` covers the source's `grid`, or a part that begins at its first row and column."""
    rows, columns = cells.T
    series = values(seed, grid, hours[:, None], rows, columns).astype("f8")
    found = year.isel(lat=xr.Variable("cell", rows), lon=xr.Variable("cell", columns)).compute()
    wrong = found["t2m"].values != np.nanquantile(series, quantile, axis=0)
    wrong |= found["t2m_count"].values != np.isfinite(series).sum(axis=0)
    if wrong.any():
        raise SystemExit(f"wrong at (lat, lon) {np.c_[rows, columns][wrong].tolist()}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", help="the synth:// URL that the job read")
    parser.add_argument("dest")
    parser.add_argument("--quantile", type=float, default=0.9, help="0.5 for a median")
    parser.add_argument("--cells", type=int, default=200, help="for each year")
    parser.add_argument("--hours", type=int, help="if the job took only a year's first hours")
    options = parser.parse_args()
    source = dict(parse_qsl(urlsplit(options.source).query))
    result = xr.open_zarr(options.dest, consolidated=False)
    if "{lat}x{lon}".format(**result.sizes) != source["grid"]:
        raise SystemExit(f"{options.dest} does not cover the source's whole grid")
    for index, year in enumerate(result["time"].dt.year.values):
        hours, answers = hours_of(year, year)[: options.hours], result.isel(time=index)
        seed, grid = int(source["seed"]), answers["t2m"].shape
        check_counts(answers["t2m_count"], hours, seed)
        cells = np.random.default_rng().integers(0, grid, (options.cells, 2))
        check_cells(answers, hours, seed, grid, options.quantile, cells)
        print(f"{year}: all {answers['t2m'].size} counts and {options.cells} cells are exact")


if __name__ == "__main__":
    main()
