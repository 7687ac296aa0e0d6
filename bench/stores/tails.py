"""What a store's rare faults add to a job's wait: each fault's time over that of the calm store.

Both jobs are a 90th percentile into a bucket. "Wide" reads ERA5's chunks on two nodes that need
dozens of slow connections. "Narrow" has eight small nodes and 200 result files. "Rate-limit" is no
fault: it shows how many requests a real limit must refuse. Several builds are run alternately, and
the first row of every answer is compared with NumPy's.
"""

import argparse
import contextlib
import itertools
import statistics
import tempfile
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import xarray as xr
import zarr

from bench.common import fields
from bench.common.distant_store import BUCKET, DistantStore, list_objects
from support import Cluster, S3Server, binary

# Each time step has one of this many maps, so that the archive is small.
POOL_MAPS = 32


@dataclass(frozen=True)
class Job:
    grid: tuple[int, int]
    steps: int
    nodes: int
    node_options: tuple[str, ...]
    request: tuple[str, ...]
    calm_store: tuple[str, ...]


JOBS = {
    "wide": Job(
        grid=(721, 1440),
        steps=192,
        nodes=2,
        node_options=("--threads=4", "--memory=2GiB"),
        request=("--isel=lon=0:40", "--reduce=quantile:0.9"),
        calm_store=("--connection-mb-s=4",),
    ),
    "narrow": Job(
        grid=(100, 300),
        steps=2920,
        nodes=8,
        node_options=("--threads=1", "--memory=256MiB"),
        request=("--chunks=time=year,lat=10,lon=15", "--by=year", "--reduce=quantile:0.9"),
        calm_store=("--total-mb-s=60",),
    ),
}
# The job of each case, and what its store does beside being 30 ms away.
CASES = {
    "wide": ("wide", ()),
    "refusals": ("wide", ("--refuse-share=0.05",)),
    "slow-bodies": ("wide", ("--trickle-share=0.01",)),
    "late-reads": ("wide", ("--stall-share=0.05", "--stall-ms=8000", "--stall-methods=GET,HEAD")),
    "narrow": ("narrow", ()),
    "late-writes": (
        "narrow",
        ("--stall-share=0.01", "--stall-ms=8000", "--stall-methods=PUT,POST,DELETE"),
    ),
    "rate-limit": ("narrow", ("--max-requests-per-s=400",)),
    "slow-links": ("narrow", ("--slow-links=2", "--slow-link-mb-s=0.375")),
}


def write_archive(folder: Path, job: Job) -> tuple[str, np.ndarray]:
    """Returns the option that serves the job's input, and the first row of its answer."""
    chance = np.random.default_rng()
    pool = chance.random((POOL_MAPS, *job.grid), "f4")
    members = chance.integers(POOL_MAPS, size=job.steps)
    times = xr.date_range("2019", periods=job.steps, freq="3h")
    fields.write_metadata(folder / "zarr", fields.FORMATS["none"], job.grid, times, ["t2m"])
    for number, values in enumerate(pool):
        values.tofile(folder / f"map-{number}")
    chunks = {f"t2m/c/{step}/0/0": folder / f"map-{own}" for step, own in enumerate(members)}
    answer = np.quantile(pool[members, 0].astype("f8"), 0.9, axis=0)
    return list_objects(folder / "zarr", chunks), answer


def run(home: Path, s3: S3Server, case: str, objects: str, answer: np.ndarray) -> dict[str, float]:
    name, faults = CASES[case]
    job, dest = JOBS[name], f"{s3.bucket()}/out"
    options = (f"--server={s3.host}:{s3.port}", objects, "--delay-ms=30", *job.calm_store, *faults)
    with contextlib.ExitStack() as stack:
        store = stack.enter_context(DistantStore(*options))
        tuning = {"GRIDSHIFT_TUNING": "member_input_bytes=8MiB"}
        cluster = stack.enter_context(Cluster(home, env=store.env() | tuning))
        for node in range(job.nodes):
            slow_link = (node + 1) // 4 if case == "slow-links" and node % 4 == 3 else 0
            listen = f"--listen=127.0.0.{2 + node}:0"
            cluster.add(1, *job.node_options, listen, env=store.env(slow_link))
        began = time.perf_counter()
        status = cluster.run(f"s3://{BUCKET}/era", dest, "--var=t2m", *job.request)
        wait_s, log = time.perf_counter() - began, store.log()
    found = zarr.open_array(s3.path(dest) / "t2m", mode="r")[..., 0, :]
    np.testing.assert_array_equal(found.ravel(), answer[: found.size])
    reads = status["bytes_read"] / status["bytes_planned"]
    refused = sum(exchange.is_refused for exchange in log)
    return {"wait_s": wait_s, "requests": len(log), "refused": refused, "reads": reads}


def summary(runs: dict[tuple[str, Path], list[dict]], cases: list[str], build: Path) -> str:
    """The calm store's median wait and requests, and each fault's median wait over that."""

    def median(case: str, figure: str = "wait_s") -> float:
        return statistics.median(run[figure] for run in runs[case, build])

    def describe(case: str) -> str:
        if case in JOBS:
            return f"{case} {median(case):.1f} s, {median(case, 'requests'):.0f} requests"
        return f"{case} {median(case) / median(CASES[case][0]):.2f}"

    return f"{build}: " + "; ".join(map(describe, cases))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="*", type=Path, default=[binary.BINARY])
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    wanted = {*options.cases, *(CASES[case][0] for case in options.cases)}
    cases, runs = [case for case in CASES if case in wanted], defaultdict(list)
    with tempfile.TemporaryDirectory(prefix="gridshift-bench-") as work, S3Server(Path(work)) as s3:
        archives = {name: write_archive(Path(work, name), JOBS[name]) for name in wanted & {*JOBS}}
        for _, case, build in itertools.product(range(options.repeats), cases, options.builds):
            binary.BINARY = build
            with tempfile.TemporaryDirectory(dir=work) as home:
                figures = run(Path(home), s3, case, *archives[CASES[case][0]])
            runs[case, build].append(figures)
            shown = " ".join(f"{name}={round(value, 3)}" for name, value in figures.items())
            print(f"{case} {build}: {shown}", flush=True)
    for build in options.builds:
        print(summary(runs, cases, build))


if __name__ == "__main__":
    main()
