"""How often nodes without disks read their input, and how well a rechunk reads while it writes.

Several builds are run alternately, and cells of every answer are compared with NumPy's.
"""

import argparse
import itertools
import math
import random
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
import zarr

from support import Cluster, S3Server, binary, files, gridshift, wait_until
from support.data.synthetic_reference import hours_of, values
from support.faults import Proxy

# Gangs are as wide as on a full-size archive.
WIDE_GANGS = {"GRIDSHIFT_TUNING": "member_input_bytes=8MiB"}
YEARLY_P90 = ("--by=year", "--reduce=quantile:0.9")
SERIES = "--chunks=time=year,lat=15,lon=15"
CHECKED_CELLS = 8
LINK_BYTES_PER_S = 40e6


class Case(NamedTuple):
    years: range
    grid: tuple[int, int]
    request: tuple[str, ...]
    nodes: int
    memory: str
    lost: int = 0
    lost_at: float = 0
    hours_per_chunk: int = 1


def main_job(lost_at: float) -> Case:
    return Case(range(2019, 2021), (300, 600), YEARLY_P90, 16, "512MiB", 4, lost_at)


THIRTY_YEARS = Case(range(1991, 2021), (60, 120), ("--reduce=quantile:0.9",), 16, "512MiB")
WITHOUT_DISKS = {
    "daily": Case(
        range(2019, 2020), (90, 180), (*YEARLY_P90, "--chunks=lat=15,lon=30"), 2, "96MiB", 0, 0, 24
    ),
    "rechunk": Case(range(2019, 2020), (150, 300), (SERIES,), 8, "256MiB"),
    "one-lost": THIRTY_YEARS._replace(lost=1, lost_at=0.7),
    "quarter-early": main_job(0.15),
    "quarter-halfway": main_job(0.45),
    "quarter-late": main_job(0.92),
    "quarter-of-30-years": THIRTY_YEARS._replace(lost=4, lost_at=0.8),
}
PIPELINE = Case(range(2017, 2021), (75, 90), (SERIES,), 8, "128MiB", hours_per_chunk=12)


class Link:
    """Carries `LINK_BYTES_PER_S` over all the connections that it is given to."""

    def __init__(self):
        self.bytes_carried = 0
        self._free_at = 0.0
        self._lock = threading.Lock()

    def __call__(self, data: bytes) -> None:
        with self._lock:
            self.bytes_carried += len(data)
            self._free_at = max(self._free_at, time.monotonic()) + len(data) / LINK_BYTES_PER_S
            delay_s = self._free_at - time.monotonic()
        time.sleep(max(delay_s, 0))


def store(case: Case, seed: int, location: Path | str, env: dict[str, str] | None = None) -> None:
    shape = (f"--years={case.years[0]}..{case.years[-1]}", "--grid={}x{}".format(*case.grid))
    chunks = f"--chunks=time={case.hours_per_chunk},lat=all,lon=all"
    gridshift("synth", location, *shape, chunks, f"--seed={seed}", "--codec=zstd", env=env)


def check(case: Case, seed: int, dest: Path) -> None:
    rows, columns = np.random.default_rng().integers(0, case.grid, (CHECKED_CELLS, 2)).T
    is_rechunk = case.request == (SERIES,)
    is_yearly = is_rechunk or "--by=year" in case.request
    periods = [(year, year) for year in case.years] if is_yearly else [case.years]
    arrays = sorted(dest.glob("*/t2m")) or [dest / "t2m"]
    stored = [zarr.open_array(array, mode="r") for array in arrays]
    cells = [[array[..., *cell] for cell in zip(rows, columns, strict=True)] for array in stored]
    found = np.concatenate([np.reshape(part, (CHECKED_CELLS, -1)).T for part in cells])
    hours = [hours_of(period[0], period[-1])[:, None] for period in periods]
    expected = [values(seed, case.grid, part, rows, columns) for part in hours]
    if not is_rechunk:
        expected = [np.nanquantile(part.astype("f8"), [0.9], axis=0) for part in expected]
    np.testing.assert_array_equal(found, np.concatenate(expected))


def start(cluster: Cluster, case: Case, scratch: str) -> None:
    options = ("--threads=1", f"--memory={case.memory}", f"--scratch-budget={scratch}")
    cluster.add(case.nodes, *options)


def times_read(case: Case, seed: int, home: Path) -> float:
    """NaN if the job was done before its nodes were killed."""
    source = "synth://?years={}..{}&grid={}x{}&seed={}".format(
        case.years[0], case.years[-1], *case.grid, seed
    )
    if case.hours_per_chunk > 1:
        store(case, seed, source := str(home / "in.zarr"))
    with Cluster(home, env=WIDE_GANGS) as cluster:
        start(cluster, case, scratch="0")
        status = cluster.status()
        spared = next(n["pid"] for n in status["nodes"] if n["id"] == status["coordinator"])
        job = cluster.submit(source, home / "out", *case.request)

        def is_due() -> bool:
            status = cluster.status(job)
            return status["bytes_done"] >= case.lost_at * status["bytes_planned"]

        wait_until(is_due, "the time for the loss")
        for node in random.sample([n for n in cluster.nodes if n.pid != spared], case.lost):
            node.kill()
        outcome = cluster.wait(job)
    check(case, seed, home / "out")
    reads = outcome["bytes_read"] / outcome["bytes_planned"]
    return math.nan if case.lost and reads == 1 else reads


def pipeline_ratio(case: Case, seed: int, home: Path) -> float:
    """The time of a rechunk from S3 to S3, over the slowest of its reading, coding and writing."""
    down, up = Link(), Link()
    with S3Server(home) as s3, Proxy(("127.0.0.1", 0), (s3.host, s3.port), up, down) as proxy:
        source, dest = s3.bucket() + "/in.zarr", s3.bucket()
        store(case, seed, source, s3.env)

        def wall_s(name: str, env: dict[str, str]) -> float:
            with Cluster(home / name, env=env | WIDE_GANGS) as cluster:
                start(cluster, case, scratch="1GiB")
                outcome = cluster.run(source, f"{dest}/{name}", *case.request)
            check(case, seed, s3.path(dest) / name)
            return outcome["wall_s"]

        coding_s = wall_s("free", s3.env)
        limited_s = wall_s("limited", s3.env_through(proxy.server_address[1]))
        reading_s, writing_s = (
            sum(files(s3.path(url)).values()) / LINK_BYTES_PER_S
            for url in (source, f"{dest}/limited")
        )
    print(f"  {limited_s:.1f} s; reading {reading_s:.1f}, coding {coding_s:.1f},", end=" ")
    print(f"writing {writing_s:.1f}")
    return limited_s / max(reading_s, coding_s, writing_s)


def main() -> None:
    cases = [*WITHOUT_DISKS, "pipeline"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="*", type=Path, default=[binary.BINARY])
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--pipeline-memory", default=PIPELINE.memory, help="of each node")
    parser.add_argument("--seed", type=int, default=random.randrange(2**31))
    options = parser.parse_args()
    figures: dict[Path, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
    for _, name, build in itertools.product(range(options.repeats), options.cases, options.builds):
        binary.BINARY = build
        with tempfile.TemporaryDirectory(prefix="gridshift-bench-") as home:
            if name == "pipeline":
                case = PIPELINE._replace(memory=options.pipeline_memory)
                figure = pipeline_ratio(case, options.seed, Path(home))
            else:
                figure = times_read(WITHOUT_DISKS[name], options.seed, Path(home))
        figures[build][name].append(f"{figure:.2f}")
        print(f"{name}, {build}: {figure:.2f}", flush=True)
    for build, by_case in figures.items():
        print(f"{build}:", "; ".join(f"{name} {' '.join(runs)}" for name, runs in by_case.items()))


if __name__ == "__main__":
    main()
