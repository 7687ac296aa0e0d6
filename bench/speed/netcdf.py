"""The main job from 24 monthly NetCDF4 files, against Zarr with the same shuffle and deflate.

Each run starts its own node with an empty index cache, so the times include indexing. All results
must have the same bytes. Tuned Dask, whose start-up is not timed, reads the same files and must get
the same values. CDO's `yearpctl` is timed once, and is approximate. Then `--daily-files` small
files show what planning costs.
"""

import argparse
import os
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import netCDF4
import numpy as np
import xarray as xr

from bench.common import answers, fields
from bench.common.measures import require_same_bytes
from bench.speed.one_machine import measure, ready_dask
from support import MAIN_JOB, Cluster, gridshift

SEED = 7
EXTREMES = ("min", "max")
LAYOUTS = ("hourly", "27-hourly", "packed")
"""A chunk for each hour, as the Zarr store has; NCAR's 27 hours of a part of the grid; and hourly
`int16` with an offset for each file, which readers must unpack."""


def create(path: Path, hours: np.ndarray, grid) -> netCDF4.Dataset:
    file = netCDF4.Dataset(path, "w")
    labels = {
        "time": hours,
        "lat": np.linspace(90, -90, grid[0]),
        "lon": np.linspace(0, 360, grid[1], endpoint=False),
    }
    for dim, values in labels.items():
        file.createDimension(dim, len(values))
        file.createVariable(dim, values.dtype, [dim])[:] = values
    file["time"].units = f"hours since {fields.FIRST_HOUR}"
    return file


def write_month(folder: Path, month: int, hours: np.ndarray, grid):
    levels = np.stack([fields.levels(SEED, grid, hour) for hour in hours.tolist()])
    for layout in LAYOUTS:
        chunks = (27, grid[0] // 2 + 1, grid[1] // 3) if layout == "27-hourly" else (1, *grid)
        with create(folder / layout / f"{month:02}.nc", hours, grid) as file:
            dtype = "i2" if layout == "packed" else "f4"
            t2m = file.createVariable(
                "t2m", dtype, list(file.dimensions), "zlib", chunksizes=chunks
            )
            t2m.set_auto_maskandscale(False)
            if layout == "packed":
                t2m.scale_factor = fields.STEP_K
                t2m.add_offset = fields.MIDDLE_K + month * fields.STEP_K
                t2m[:] = levels - month
            else:
                t2m[:] = levels * np.float32(fields.STEP_K) + np.float32(fields.MIDDLE_K)


def write(folder: Path, grid):
    fields.write(folder, ["deflate"], SEED, grid)
    dates = xr.date_range(fields.FIRST_HOUR, periods=fields.HOURS, freq="h")
    months = np.asarray(12 * (dates.year - dates.year[0]) + dates.month)
    for layout in LAYOUTS:
        (folder / layout).mkdir()
    with ProcessPoolExecutor(mp_context=get_context("forkserver")) as workers:
        each = ((month, np.flatnonzero(months == month)) for month in range(1, 25))
        for task in [workers.submit(write_month, folder, *month, grid) for month in each]:
            task.result()


def timed(*command, run=gridshift, **options) -> tuple[float, float]:
    """The wall time and the CPU time of a command, with all its processes."""
    before, start = resource.getrusage(resource.RUSAGE_CHILDREN), time.perf_counter()
    run(*command, **options)
    wall_s, after = time.perf_counter() - start, resource.getrusage(resource.RUSAGE_CHILDREN)
    return wall_s, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def report(name: str, runs):
    for unit, times in zip(("wall", "CPU"), zip(*runs, strict=True), strict=True):
        each = " ".join(f"{seconds:.2f}" for seconds in times)
        print(f"{name:10} {unit:4} median {statistics.median(times):6.2f} s of {each}", flush=True)


def time_dask(folder: Path, source="hourly") -> tuple[float, float]:
    (scratch := folder / "dask/scratch").mkdir(parents=True)
    with ready_dask("p90", folder / source, scratch.parent, "zstd:1") as (pids, run):
        figures = measure(pids, run, scratch)
    ours, theirs = (answers.found(folder / out, "p90") for out in (f"out/{source}", "dask/out"))
    np.testing.assert_array_equal(theirs, ours)
    shutil.rmtree(scratch.parent)
    return figures["wall_s"], figures["cpu_s"]


def run_cdo(folder: Path, paths: list[Path], threads: int):
    """CDO counts values in 101 bins between each cell's extremes, and so reads the files thrice.
    It decompresses on one thread, so whatever can run side by side does."""
    years = {year: ["-mergetime", "[", *paths[12 * year :][:12], "]"] for year in (0, 1)}

    def side_by_side(commands):
        cdo = ["cdo", "-s", "-L", "-f", "nc", "-b", "F32", "-P", str(threads // 2)]
        quiet = {"stderr": subprocess.DEVNULL}  # HDF5 reports each attribute that a file lacks.
        started = [subprocess.Popen([*cdo, *command], cwd=folder, **quiet) for command in commands]
        assert not any([process.wait() for process in started])

    side_by_side([f"year{end}", *years[year], f"{end}{year}"] for year in years for end in EXTREMES)
    side_by_side(
        ["yearpctl,90", *years[year], f"min{year}", f"max{year}", f"cdo{year}"] for year in years
    )


def time_cdo(folder: Path, threads: int, source="hourly", pattern="*.nc", variable="t2m"):
    report("CDO", [timed(folder, sorted((folder / source).glob(pattern)), threads, run=run_cdo)])
    years = [xr.load_dataset(folder / f"cdo{year}")[variable].squeeze() for year in (0, 1)]
    error = np.abs(np.stack(years) - answers.found(folder / "out" / source, "p90"))
    print(f"CDO is off by {error.mean():.3f} K on average, and by {error.max():.3f} K at most")


def compare(folder: Path, options):
    runs, dask_runs = {source: [] for source in ("deflate", *LAYOUTS)}, []
    node = ("--nodes=1", f"--threads={options.threads}", "--memory=8GiB", "--settle-time=0s")
    for _ in range(options.repeats):
        shutil.rmtree(folder / "out", ignore_errors=True)
        for source, times in runs.items():
            cold = {"XDG_CACHE_HOME": tempfile.mkdtemp(dir=folder)}
            job = ("run", folder / source, folder / "out" / source, *MAIN_JOB, *node)
            times.append(timed(*job, env=cold))
        require_same_bytes(list((folder / "out").iterdir()))
        if len(dask_runs) < options.dask_repeats:
            dask_runs.append(time_dask(folder))
    for source, times in runs.items():
        report("Zarr" if source == "deflate" else source, times)
    report("Dask", dask_runs)
    if not options.no_cdo:
        time_cdo(folder, options.threads)


def plan_daily_files(folder: Path, options):
    (folder / "daily").mkdir()
    for day in range(options.daily_files):
        with create(folder / f"daily/{day:05}.nc", 24 * day + np.arange(24), (2, 2)) as file:
            file.createVariable("t2m", "f4", list(file.dimensions), "zlib")[:] = 0
    time.sleep(3)  # A file that has just changed is not cached.
    request = (*MAIN_JOB, "--sel=time=2019..2020")
    cache = {"XDG_CACHE_HOME": tempfile.mkdtemp(dir=folder)}
    plans = [
        timed("plan", folder / "daily", *request, env=cache) for _ in range(options.repeats + 1)
    ]
    report("indexing", plans[:1])
    report("planning", plans[1:])
    with Cluster(folder / "cluster", env=cache) as cluster:
        cluster.add(1, "--memory=8GiB")
        accepted = []
        for number in range(options.repeats):
            start = time.perf_counter()
            job = cluster.submit(folder / "daily", folder / f"daily{number}", *request)
            accepted.append(time.perf_counter() - start)
            cluster.wait(job)
    print(
        "a cluster plans and accepts the job in", *(f"{seconds:.2f}" for seconds in accepted), "s"
    )


def common_options(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--grid", type=int, nargs=2, default=(300, 600))
    parser.add_argument("--threads", type=int, default=16)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--dask-repeats", type=int, default=3)
    parser.add_argument("--work", help="a folder with room for 25 GB at the default grid")
    return parser


def main():
    parser = common_options(__doc__)
    parser.add_argument("--no-cdo", action="store_true")
    parser.add_argument("--daily-files", type=int, default=16_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.work) as folder:
        write(Path(folder), tuple(options.grid))
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.threads])
        compare(Path(folder), options)
        if options.daily_files:
            plan_daily_files(Path(folder), options)


if __name__ == "__main__":
    main()
