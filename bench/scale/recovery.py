"""What a lost node costs when the store is the limit: one year on 16 nodes, one killed halfway.

Several builds are run alternately, and every answer is compared with NumPy's.
"""

import argparse
import itertools
import random
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
import zarr

from bench.common.answers import BAND_ROWS, QUANTILES, answer_band
from bench.common.measures import cpu_s
from support import MAIN_JOB, Cluster, Peak, binary, files, folder_bytes, gridshift, wait_until
from support.faults import SlowStore

NODES, HOURS, HEIGHT, WIDTH = 16, 8760, 600, 150


class Cost(NamedTuple):
    wall_s: float
    store_gb: float
    sent_gb: float
    scratch_gb: float
    cpu_s: float

    def __str__(self):
        return " ".join(f"{name}={value:.2f}" for name, value in self._asdict().items())


def run(home: Path, source: Path, job: str, bytes_per_s: float, victim: int | None) -> Cost:
    store, stored_bytes = SlowStore(home, source, bytes_per_s), sum(files(source / "t2m").values())
    with Cluster(home) as cluster:
        options = ("--threads=1", "--memory=1GiB", "--scratch-budget=2GiB")
        nodes = cluster.add(NODES, *options, env=store.env)
        status = cluster.status()
        spared = next(
            node["pid"] for node in status["nodes"] if node["id"] == status["coordinator"]
        )
        pids = [node.pid for node in nodes]
        with Peak(lambda: folder_bytes(cluster.scratch, pids), interval_s=0.25) as scratch:
            began, idle_s = time.perf_counter(), sum(map(cpu_s, pids))
            reduce = f"--reduce=quantile:{QUANTILES[job]}"
            submitted = cluster.submit(source, home / "out", *MAIN_JOB[:-1], reduce)
            if victim is not None:
                wait_until(lambda: 2 * store.served_bytes() > stored_bytes, "half the input")
                [node for node in nodes if node.pid != spared][victim].kill()
            outcome = cluster.wait(submitted)
            wall_s = time.perf_counter() - began
        volumes = (store.served_bytes(), outcome["bytes_sent"], scratch.value)
        return Cost(wall_s, *(volume / 1e9 for volume in volumes), sum(map(cpu_s, pids)) - idle_s)


def expected(source: Path, job: str) -> np.ndarray:
    bands = (range(top, top + BAND_ROWS) for top in range(0, HEIGHT, BAND_ROWS))
    return np.vstack([answer_band(source, range(HOURS), rows, WIDTH, [job])[job] for rows in bands])


def compare(options, work: Path):
    for codec in {"none", *options.codecs}:
        if not (work / codec).exists():
            shape = ("--years=2019..2019", f"--grid={HEIGHT}x{WIDTH}")
            gridshift("synth", work / codec, *shape, f"--seed={options.seed}", f"--codec={codec}")
    answer, chance = expected(work / "none", options.job), random.Random(options.seed)
    costs = defaultdict(list)
    for _ in range(options.repeats):
        victims = (None, chance.randrange(NODES - 1))
        for codec, victim, build in itertools.product(options.codecs, victims, options.builds):
            binary.BINARY = build
            with tempfile.TemporaryDirectory(dir=work) as home:
                cost = run(Path(home), work / codec, options.job, options.store_mb_s * 1e6, victim)
                found = zarr.open_array(Path(home, "out/t2m"), mode="r")[0]
            np.testing.assert_array_equal(found, answer)
            case = f"{codec} {'no fault' if victim is None else 'one killed'} {build.name}"
            costs[case].append(cost)
            print(f"{case}: {cost}", flush=True)
    print("medians")
    for case, runs in costs.items():
        print(f"{case}: {Cost(*map(statistics.median, zip(*runs, strict=True)))}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="*", type=Path, default=[binary.BINARY])
    parser.add_argument("--job", choices=["p90", "median"], default="p90")
    parser.add_argument("--codecs", nargs="+", default=["none", "zstd"])
    parser.add_argument("--store-mb-s", type=float, default=130 / 8, help="for each node")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(2**31))
    parser.add_argument("--keep", type=Path, help="a folder in which the input is kept for reuse")
    options = parser.parse_args()
    print(f"seed {options.seed}, {options.store_mb_s} MB/s a node")
    with tempfile.TemporaryDirectory(prefix="gridshift-bench-", dir="/dev/shm") as work:
        compare(options, options.keep or Path(work))


if __name__ == "__main__":
    main()
