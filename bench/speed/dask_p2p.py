"""The baseline: the same jobs on Dask's P2P rechunk, tuned to be as fast as we could make it.

One single-threaded worker a core, 120 hours to a read task, and a kernel built on NumPy's fastest
sort, which beats `np.nanquantile` and numbagg. `one_machine.py` times it from "ready" to "done".
"""

import argparse
import calendar
import logging
import os
import sys
import timeit
from pathlib import Path

import dask
import dask.array as da
import netCDF4
import numpy as np
import xarray as xr
import zarr
from distributed import Client
from zarr.codecs import ZstdCodec

HOURS_TO_A_TASK = 120


def sorted_cells(tile: np.ndarray, sort_as=None, kind=None) -> np.ndarray:
    """Each cell's values in a row of their own, sorted as `sort_as` by the algorithm `kind`."""
    cells = np.array(tile.reshape(len(tile), -1).T, sort_as, order="C")
    cells.sort(axis=1, kind=kind)
    return cells


def fastest_sort(source: da.Array) -> dict:
    """The fastest options of `sorted_cells` on this machine. Without AVX-512, NumPy's default is
    15 times slower on int16 than its radix sort (`stable`)."""
    sample = source[:240, :20, :20].compute().repeat(36, axis=0)
    sample = np.random.default_rng(0).permutation(sample)
    dtypes = [None, "i4"] if source.dtype.itemsize < 4 else [None]
    options = [{"sort_as": dtype, "kind": kind} for dtype in dtypes for kind in (None, "stable")]

    def seconds(sort: dict) -> float:
        return min(timeit.repeat(lambda: sorted_cells(sample, **sort), number=1, repeat=3))

    return min(options, key=seconds)


def quantile(tile: np.ndarray, q: float, scale=1.0, offset=0.0, **sort) -> np.ndarray:
    """`np.nanquantile(tile.astype("f8"), q, axis=0)`, with its arithmetic. Packed integers are
    sorted as they are, and only the two that matter are unpacked."""
    cells = sorted_cells(tile, **sort)
    missing = np.isnan(cells).sum(axis=1) if cells.dtype.kind == "f" else np.zeros(len(cells), int)
    last = np.maximum(cells.shape[1] - missing - 1, 0)
    below = np.floor(last * q).astype(int)
    weight, rows = last * q - below, np.arange(len(cells))
    low = cells[rows, below].astype("f8") * scale + offset
    high = cells[rows, np.minimum(below + 1, last)].astype("f8") * scale + offset
    answer = np.where(weight < 0.5, low + (high - low) * weight, high - (high - low) * (1 - weight))
    return answer.reshape(1, *tile.shape[1:])


def read_hours(path: Path, hours: slice) -> np.ndarray:
    with netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        return file["t2m"][hours]


def open_maps(source: str) -> tuple[da.Array, dict]:
    """The stored numbers of `t2m`, and its attributes. NetCDF files are read without xarray and its
    locks, which a worker with one thread does not need."""
    if paths := sorted(Path(source).glob("*.grib")):
        # The first call, which is not timed, leaves cfgrib's index beside each file.
        options = {"engine": "cfgrib", "chunks": {"time": HOURS_TO_A_TASK}, "parallel": True}
        joining = {
            "combine": "nested",
            "concat_dim": "time",
            "coords": "minimal",
            "compat": "override",
        }
        return xr.open_mfdataset(paths, **options, **joining)["t2m"].data, {}
    if not (paths := sorted(Path(source).glob("*.nc"))):
        array = zarr.open_array(f"{source}/t2m", mode="r")
        return da.from_zarr(array, chunks=(HOURS_TO_A_TASK, -1, -1)), dict(array.attrs)
    tasks, lengths = {}, []
    for path in paths:
        with netCDF4.Dataset(path) as file:
            (hours, *grid), dtype = file["t2m"].shape, file["t2m"].dtype
        for start in range(0, hours, HOURS_TO_A_TASK):
            span = slice(start, min(start + HOURS_TO_A_TASK, hours))
            tasks["read", len(lengths), 0, 0] = (read_hours, path, span)
            lengths.append(span.stop - start)
    return da.Array(tasks, "read", (tuple(lengths), *((length,) for length in grid)), dtype), {}


def run(options, sort: dict):
    hours = tuple(24 * (365 + calendar.isleap(year)) for year in options.years)
    maps, attributes = open_maps(options.source)
    tiles = maps.rechunk((hours, options.tile, options.tile), method="p2p")
    if options.quantile is None:
        parts = {f"{year}/t2m": tiles.blocks[index] for index, year in enumerate(options.years)}
    else:
        chunks = ((1,) * len(hours), *tiles.chunks[1:])
        packing = attributes.get("scale_factor", 1.0), attributes.get("add_offset", 0.0)
        arguments = (options.quantile, *packing)
        parts = {"t2m": tiles.map_blocks(quantile, *arguments, chunks=chunks, dtype="f8", **sort)}
    group = zarr.create_group(options.dest)
    compressors = ZstdCodec(level=1) if options.codec == "zstd:1" else None
    targets = [
        group.create_array(
            name, shape=part.shape, chunks=part.chunksize, dtype=part.dtype, compressors=compressors
        )
        for name, part in parts.items()
    ]
    da.store(list(parts.values()), targets, lock=False)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("source", "dest", "scratch"):
        parser.add_argument(name)
    parser.add_argument("--years", type=int, nargs="+", required=True)
    parser.add_argument("--tile", type=int, required=True)
    parser.add_argument("--codec", required=True)
    parser.add_argument("--quantile", type=float)
    parser.add_argument("--zarrs", action="store_true", help="decode with zarrs' codec pipeline")
    options = parser.parse_args()
    if options.zarrs:  # The workers read these when they import zarr. Each has one core.
        os.environ["ZARR_CODEC_PIPELINE__PATH"] = "zarrs.ZarrsCodecPipeline"
        os.environ["ZARR_THREADING__MAX_WORKERS"] = os.environ["RAYON_NUM_THREADS"] = "1"
        zarr.config.refresh()
    dask.config.set({"array.rechunk.method": "p2p", "temporary-directory": options.scratch})
    with Client(
        n_workers=len(os.sched_getaffinity(0)),
        threads_per_worker=1,
        memory_limit=0,
        dashboard_address=None,
        silence_logs=logging.CRITICAL,
    ) as client:
        client.run(lambda: (zarr.__name__, da.__name__))  # Imports are start-up, and not timed.
        sort = fastest_sort(open_maps(options.source)[0])
        print("ready", flush=True)
        sys.stdin.readline()
        run(options, sort)
        print("done", flush=True)
        sys.stdin.readline()


if __name__ == "__main__":
    main()
