"""The jobs of `separate_machines.py`: their sizes, checks and figures."""

import itertools
import json
import math
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import xarray as xr

from bench.common.check_cells import check_cells, check_counts
from bench.scale.stored_archive import Archive
from support import MAIN_JOB, S3Server, chunk_hashes, wait_until
from support.data.synthetic_reference import hours_of, values

FIRST_YEAR, SEED, TILE = 2019, 7, 75
FULL_GRID = (11250, 22500)
SEVENTHS = ("--chunks=time=1,lat=75,lon=75", "--by=1252h")
# Each job's request, and the quantile or mean that it computes. One S3 server cannot take a
# rechunk's result, so that is discarded, and only the engine's own counts check it.
JOBS = {
    "p90": (MAIN_JOB, 0.9),
    "full-size": (MAIN_JOB, 0.9),
    "median": ((*MAIN_JOB[:-1], "--reduce=median"), 0.5),
    "mean": ((*MAIN_JOB[:-1], "--reduce=mean"), "mean"),
    "rechunk": ((*MAIN_JOB[:-2], "--sink"), None),
    # These read the archive of --stores.
    "stored-p90": (MAIN_JOB, 0.9),
    "stored-mean": ((*MAIN_JOB[:-1], "--reduce=mean"), "mean"),
    # One wide gang against seven narrow ones, without their merge (journal 152).
    "p90-discarded": ((*MAIN_JOB, "--sink"), None),
    "p90-in-sevenths": (("--var=t2m", *SEVENTHS, MAIN_JOB[-1], "--sink"), None),
}
CHECKED_CELLS = 250
CORE_USES = ("node_user", "node_kernel", "idle", "disk_wait", "stolen")
COSTS = ("wall_s", "bytes_planned", "bytes_read", "bytes_sent", "bytes_spilled", "time_s")
COSTS += ("feedback_bytes", "sub_shuffles")


def grid_of(job: str, years: range, input_bytes: float) -> tuple[int, int]:
    """A grid of whole tiles, about twice as wide as high, whose `years` have `input_bytes`."""
    if job == "full-size":
        return FULL_GRID
    tiles = input_bytes / (4 * len(hours_of(years[0], years[-1])) * TILE * TILE)
    rows = max(1, round(math.sqrt(tiles / 2)))
    return rows * TILE, max(1, round(tiles / rows)) * TILE


def synthetic_url(years: range, grid: tuple[int, int]) -> str:
    return f"synth://?years={years[0]}..{years[-1]}&grid={grid[0]}x{grid[1]}&seed={SEED}"


def archive_of(years: int, decoded_gb: float, distinct_gb: float) -> Archive:
    span = range(FIRST_YEAR, FIRST_YEAR + years)
    grid = grid_of("stored-p90", span, decoded_gb * 1e9)
    distinct_hours = int(distinct_gb * 1e9 / (4 * math.prod(grid)))
    return Archive(span, grid, SEED, min(distinct_hours, len(hours_of(span[0], span[-1]))))


def check(
    dest: Path,
    years: range,
    grid: tuple[int, int],
    quantile: float | str,
    hours_in: Callable[[int], np.ndarray],
):
    """In each year, all counts of a random row and the answers of random cells must be exact."""
    result, random = xr.open_zarr(dest, consolidated=False, chunks=None), np.random.default_rng()
    if result["t2m"].shape != (len(years), *grid):
        raise SystemExit(f"{dest} has the shape {result['t2m'].shape}")
    for index, year in enumerate(years):
        answers, hours, row = result.isel(time=index), hours_in(year), random.choice(grid[0])
        check_counts(answers["t2m_count"][row : row + 1], hours, SEED, first_row=row)
        cells = random.integers(0, grid, (CHECKED_CELLS, 2))
        if quantile == "mean":
            check_means(answers["t2m"], hours, grid, cells)
        else:
            check_cells(answers, hours, SEED, grid, quantile, cells)


def check_means(means: xr.DataArray, hours: np.ndarray, grid: tuple[int, int], cells: np.ndarray):
    series = values(SEED, grid, hours[:, None], *cells.T).astype("f8").T
    for (row, column), cell in zip(cells, series, strict=True):
        valid = cell[~np.isnan(cell)]
        expected = math.fsum(valid) / len(valid)
        if not abs(float(means[row, column]) - expected) <= math.ulp(expected):
            raise SystemExit(f"the mean of cell {row}, {column} is not {expected}")


class Runner:
    """Runs jobs. The first answer to a request is checked, and must have every chunk that its
    manifests list. Later answers must have the same bytes. All jobs on one source, discarded or
    not, must count as many valid values."""

    def __init__(self, s3: S3Server, years: int, gb_per_core: float, stored: tuple[Archive, str]):
        """`stored` is the archive that hosts may serve, and its URL."""
        self.s3, self.gb_per_core, self.env = s3, gb_per_core, os.environ | s3.env
        self.stored = stored
        self.years = range(FIRST_YEAR, FIRST_YEAR + years)
        self.numbers, self.answers, self.valid_elements = itertools.count(), {}, {}

    def status(self, binary: Path, cluster: str) -> dict:
        command = (binary, "status", cluster, "--json")
        return json.loads(subprocess.run(command, env=self.env, capture_output=True).stdout)

    def wait_for_nodes(self, binary: Path, cluster: str, count: int):
        wait_until(lambda: len(self.status(binary, cluster).get("nodes", ())) >= count, "the nodes")

    def run(self, binary: Path, cluster: str, job: str, cores: int, trace: Path) -> dict:
        job, is_traced, _ = job.partition("+trace")
        (request, quantile), years = JOBS[job], self.years
        if is_traced:
            request += (f"--trace={trace}",)
        if job.startswith("stored-"):
            archive, source = self.stored
            grid, hours_in = archive.grid, archive.hours
        else:
            grid = grid_of(job, years, self.gb_per_core * 1e9 * cores)
            source, hours_in = synthetic_url(years, grid), lambda year: hours_of(year, year)
        dest = f"s3://bench/result-{next(self.numbers)}"
        command = (binary, "run", source, dest, f"--cluster={cluster}", *request, "--no-reuse")
        known_faults, began = self.status(binary, cluster)["faults"], time.time()
        outcome, progress = self.follow(command)
        faults = [f for f in self.status(binary, cluster)["faults"] if f not in known_faults]
        answer = outcome["valid_elements"]
        if self.valid_elements.setdefault(source, answer) != answer:
            raise SystemExit(
                f"{binary} counted {answer} valid values in {job}, unlike earlier jobs"
            )
        if quantile:
            answer = chunk_hashes(self.s3.path(dest))
            if (job, grid) not in self.answers:
                verify = (binary, "verify", self.s3.path(dest))
                subprocess.run(verify, check=True, stdout=subprocess.DEVNULL)
                check(self.s3.path(dest), years, grid, quantile, hours_in)
            shutil.rmtree(self.s3.path(dest))
        if not answer or self.answers.setdefault((job, grid), answer) != answer:
            raise SystemExit(f"the answer of {binary} to {job} differs from an earlier one")
        facts = {"job": job, "grid": grid, "began": began, "faults": faults, "progress": progress}
        return facts | {cost: outcome.get(cost) for cost in COSTS}

    def follow(self, command: tuple) -> tuple[dict, list]:
        """A job's outcome, and about each second its time and the GB that it had read and sent."""
        pipes, progress = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}, [[0, 0, 0]]
        command = (*command, "--json", "--progress=json")
        with subprocess.Popen(command, env=self.env, text=True, **pipes) as client:
            for status in (json.loads(line) for line in client.stderr if line.startswith("{")):
                if status["wall_s"] >= progress[-1][0] + 0.9:
                    sizes = (status["bytes_read"] / 1e9, status["bytes_sent"] / 1e9)
                    progress.append([round(value, 1) for value in (status["wall_s"], *sizes)])
            outcome = json.load(client.stdout)
        if client.returncode:
            raise SystemExit(f"the job failed: {outcome}")
        return outcome, progress


def load(run: dict, samples: dict[int, list], cores: dict[int, int]) -> dict:
    """What the hosts' cores did in each second of `run`, and on each host while it was reading."""

    def rates(counter: str, edges_s: np.ndarray) -> np.ndarray:
        """For each host and interval, how much `counter` grew in a second."""
        at = run["began"] + edges_s
        columns = ([[row[key] for row in rows] for key in ("time", counter)] for rows in hosts)
        return np.array([np.diff(np.interp(at, *column)) / np.diff(at) for column in columns])

    def shares(edges_s: np.ndarray) -> dict[str, np.ndarray]:
        """Shares of the cores' time. `other` is the network's interrupts and tunnels."""
        sizes = np.array([[cores[index]] for index in samples])
        found = {use: rates(use, edges_s) / sizes for use in CORE_USES}
        found["other"] = 1 - sum(found.values())
        return found | {"busy": 1 - found["idle"] - found["disk_wait"]}

    hosts = samples.values()
    times_s, read_gb, _ = np.transpose(run["progress"])
    reading = np.array([0, times_s[np.argmax(read_gb >= 0.99 * read_gb[-1])] or run["wall_s"]])
    seconds = np.arange(run["wall_s"] + 1)
    by_host, by_second = shares(reading), shares(seconds)
    return {
        "busy": round(by_host["busy"].mean(), 2),
        "received_mb_s": round(rates("received", reading).mean() / 1e6),
        "received_mb_each_s": (rates("received", seconds).mean(axis=0) / 1e6).round().tolist(),
        "hosts": list(samples),
    } | {
        f"{use}_{name}": values.round(2).tolist()
        for use in by_host
        for name, values in (("each_s", by_second[use].mean(0)), ("each_host", by_host[use][:, 0]))
    }


def reading(shares: list[dict]) -> dict:
    """The figures of `read-only`, whose equal shares make the slowest host the limit. Balanced
    shares would take no less than `balanced_s`."""
    total = sum(share["bytes_read"] for share in shares)
    return {
        "bytes_read": total,
        "wall_s": max(share["wall_s"] for share in shares),
        "balanced_s": total / 1e6 / sum(share["mb_s"] for share in shares),
        "each_s": sorted(round(share["wall_s"], 1) for share in shares),
    }


def summary(run: dict) -> str:
    if "balanced_s" in run:
        return (
            f"only reading {run['bytes_read'] / 1e9:.1f} GB on {run['machines']}: "
            f"{run['wall_s']:.1f} s, or {run['balanced_s']:.1f} s if balanced"
        )
    planned = run["bytes_planned"]
    text = (
        f"{run['build']} on {run['machines']}, {run['job']}: {run['wall_s']:.1f} s, "
        f"{planned / run['wall_s'] / run['cores'] / 1e6:.0f} MB/s a core; "
        f"read {run['bytes_read'] / planned:.3f}, sent {run['bytes_sent'] / planned:.3f}, "
        f"spilled {run['bytes_spilled'] / planned:.3f}; {len(run['faults'])} faults"
    )
    if "busy" in run:
        text += f"; cores {run['busy']:.0%} busy, {run['received_mb_s']} MB/s received"
    return text
