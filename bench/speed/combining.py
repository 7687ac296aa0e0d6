"""An ensemble's mean, a run with its scenario, and a forecast's error, beside xarray on Dask.

Each job is timed from opening its stores to the stored result, on nodes and workers that are
running, with all of this machine's cores. Dask has flox and zarrs, and the better of two chunkings.
"""

import argparse
import os
import shutil
import tempfile
import time
from pathlib import Path

import dask
import numpy as np
import pandas as pd
import xarray as xr

import gridshift
from bench.common import fields
from bench.sweep.engines import dask_workers
from support import Cluster

GRID = (80, 160)
MEMBERS, LEADS = 50, 40


def write(path: Path, seed: int, chunks: tuple[int, ...], **labels):
    """Stores daily maps along the dimensions of `labels`, unless they are there."""
    if path.exists():
        return
    shape = [len(index) for index in labels.values()]
    maps = [fields.levels(seed, GRID, 24 * day) for day in range(np.prod(shape))]
    values = (np.array(maps, "f4") * 2**-9 + 280).reshape(*shape, *GRID)
    labels |= {"lat": np.linspace(-89, 89, GRID[0]), "lon": np.arange(GRID[1]) * 360 / GRID[1]}
    array = xr.DataArray(values, labels, list(labels), "tas")
    array.to_zarr(path, encoding={"tas": {"chunks": (*chunks, *GRID)}})


def write_all(folder: Path):
    for member in range(MEMBERS):
        write(folder / f"r{member}", member, (30,), time=pd.date_range("2015", periods=730))
    write(folder / "historical", 100, (30,), time=pd.date_range("1985", "2014-12-31"))
    write(folder / "scenario", 101, (30,), time=pd.date_range("2015", "2044-12-31"))
    starts, leads = pd.date_range("2015", periods=365), pd.to_timedelta(range(LEADS), "D")
    write(folder / "forecast", 102, (1, LEADS), init=starts, lead=leads)


def ensemble_mean(lib, open_store):
    return lib.concat([open_store(f"r{n}") for n in range(MEMBERS)], "member").mean("member")


def ensemble_spread(lib, open_store):
    members = lib.concat([open_store(f"r{n}") for n in range(MEMBERS)], "member")
    return members.resample(time="MS").mean().std("member")


def with_scenario(lib, open_store):
    run = lib.concat([open_store("historical"), open_store("scenario")], "time")
    return run.resample(time="YS").mean()


def forecast_error(_, open_store):
    forecast = open_store("forecast")
    truth = open_store("scenario").sel(time=forecast.init + forecast.lead)
    return np.sqrt(((forecast - truth) ** 2).mean(["init", "lat", "lon"]))


JOBS = {
    job.__name__: job for job in (ensemble_mean, ensemble_spread, with_scenario, forecast_error)
}


def measure(job, folder: Path, cluster: Cluster, repeats: int) -> dict[str, list[float]]:
    def on_gridshift(dest):
        lazy = job(gridshift, lambda name: gridshift.source(folder / name).tas)
        lazy.to_zarr(dest, cluster=cluster.location)

    def on_dask(dest, chunks):
        lazy = job(xr, lambda name: xr.open_zarr(folder / name, chunks=chunks).tas)
        lazy.drop_encoding().chunk({lazy.dims[0]: 30}).to_zarr(dest)

    engines = {
        "gridshift": on_gridshift,
        "dask": lambda dest: on_dask(dest, {}),
        "dask, longer chunks": lambda dest: on_dask(dest, {"time": 180, "init": 6}),
    }
    seconds, first = {name: [] for name in engines}, None
    for name, run in [*engines.items()] * repeats:
        dest, start = folder / "result", time.perf_counter()
        run(dest)
        seconds[name].append(round(time.perf_counter() - start, 2))
        result = xr.open_zarr(dest, chunks=None).tas.load()
        first = result if first is None else first
        xr.testing.assert_allclose(result, first, rtol=1e-4, atol=1e-3)  # xarray adds in float32.
        shutil.rmtree(dest)
    return seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="keeps the archives: 3.7 GB of values")
    parser.add_argument("--jobs", nargs="*", choices=JOBS, default=list(JOBS))
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    write_all(options.folder)
    with (
        tempfile.TemporaryDirectory(dir=options.folder) as home,
        Cluster(Path(home)) as cluster,
        dask_workers() as client,
        dask.config.set(scheduler=client),
    ):
        cluster.add(1, f"--threads={len(os.sched_getaffinity(0))}", "--memory=4GiB", "--cache=0")
        for name in options.jobs:
            print(name, measure(JOBS[name], options.folder, cluster, options.repeats), flush=True)


if __name__ == "__main__":
    main()
