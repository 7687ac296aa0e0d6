"""Writing to Icechunk, appending and rewriting a region, alternately with xarray on Dask's threads.

The input is a year of hourly values with zstd. Every result is compared with xarray's.
"""

import argparse
import json
import shutil
import tempfile
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

import dask.array
import icechunk
import numpy as np
import xarray as xr
from icechunk.xarray import to_icechunk

import gridshift
from support.data import repositories

Request = Callable[[Any], Any]
REQUESTS: dict[str, Request] = {
    "daily max": lambda t2m: t2m.resample(time="D").max().chunk(time=1),
    "monthly mean": lambda t2m: t2m.resample(time="MS").mean().chunk(time=1),
    "rechunk": lambda t2m: t2m.chunk(time=720, lat=30, lon=30),
}
STEPS: dict[str, tuple[slice, dict[str, str]]] = {
    "write 11 months": (slice("2019-01", "2019-11"), {}),
    "append 1": (slice("2019-12", "2019-12"), {"append_dim": "time"}),
    "rewrite 3": (slice("2019-10", "2019-12"), {"region": "auto"}),
}


def write_source(path: Path, grid: tuple[int, ...]) -> None:
    noise = dask.array.random.default_rng().standard_normal((8760, *grid), chunks=(24, -1, -1))
    labels = {"time": xr.date_range("2019", periods=8760, freq="h")}
    labels |= {"lat": np.arange(grid[0]), "lon": np.arange(grid[1])}
    xr.DataArray(
        (280 + (noise * 64).round() / 8).astype("f4"), labels, name="t2m", attrs={"units": "K"}
    ).to_zarr(path)


def by_gridshift(source: Path, request: Request, dest: Path, **how: str) -> None:
    request(gridshift.source(source).t2m).to_zarr(dest, compact=True, **how)


def by_xarray(source: Path, request: Request, dest: Path, **how: str) -> None:
    result = request(xr.open_zarr(source).t2m).drop_encoding().to_dataset()
    if dest.suffix == ".zarr":
        result.to_zarr(dest, align_chunks=bool(how), **how)
        return
    repository = icechunk.Repository.open_or_create(icechunk.local_filesystem_storage(str(dest)))
    to_icechunk(
        result, session := repository.writable_session("main"), align_chunks=bool(how), **how
    )
    session.commit("written")


def compare(source: Path, request: Request, suffix: str, repeats: int) -> dict[str, Any]:
    runs: dict[str, Any] = {step: {"by_gridshift": [], "by_xarray": []} for step in STEPS}
    for _ in range(repeats):
        results = []
        for write in (by_gridshift, by_xarray):
            dest = source.with_name(f"result{suffix}")
            for step, (months, how) in STEPS.items():
                began = time.perf_counter()
                write(source, lambda t2m, months=months: request(t2m.sel(time=months)), dest, **how)
                runs[step][write.__name__].append(round(time.perf_counter() - began, 2))
            results.append(
                xr.open_zarr(dest).load() if suffix == ".zarr" else repositories.read(dest)
            )
            shutil.rmtree(dest)
        xr.testing.assert_allclose(results[0].t2m, results[1].t2m)
    return runs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--grid", default="120x240")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--requests", nargs="+", choices=REQUESTS, default=list(REQUESTS))
    parser.add_argument("--folder", help="for the input and the results")
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    icechunk.set_logs_filter("error")
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        write_source(source := Path(folder, "in.zarr"), tuple(map(int, options.grid.split("x"))))
        for name in options.requests:
            for suffix in (".icechunk", ".zarr"):
                for step, runs in compare(source, REQUESTS[name], suffix, options.repeats).items():
                    print(f"{name}, {suffix}, {step}: {json.dumps(runs)}", flush=True)


if __name__ == "__main__":
    main()
