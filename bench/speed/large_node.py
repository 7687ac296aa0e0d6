"""The main job on one large node: its cost above bare decoding, as threads grow, first and later.

The input is one hourly year of ERA5's grid in Blosc. Each day repeats one map, by hard links, so
36 GB take 0.7. Every answer is compared with NumPy's.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import xarray as xr
import zarr

from bench.common import fields
from bench.common.measures import cpu_s
from support import MAIN_JOB, Cluster, binary

GRID, DAYS, FORMAT = (721, 1440), 365, fields.FORMATS["blosc"]
DECODED_GB = 24 * DAYS * GRID[0] * GRID[1] * 4 / 1e9
JOBS_PER_NODE = 3
CHECKED_ROWS = slice(3, None, 45)


def write_year(store: Path, seed: int) -> np.ndarray:
    """Writes the input, and returns the right answer for the checked rows."""
    times = xr.date_range(fields.FIRST_HOUR, periods=24 * DAYS, freq="h")
    fields.write_metadata(store, FORMAT, GRID, times, ["t2m"])
    checked = []
    for day in range(DAYS):
        packed = fields.levels(seed, GRID, 24 * day + 7 * day % 24)
        values = (packed * fields.STEP_K + fields.MIDDLE_K).astype("f4")
        first, *others = (store / FORMAT.key(24 * day + hour) for hour in range(24))
        first.write_bytes(FORMAT.codecs[0].encode(values))
        for other in others:
            os.link(first, other)
        checked.append(values[CHECKED_ROWS].astype("f8"))
    return np.quantile(np.repeat(checked, 24, axis=0), 0.9, axis=0)


def decoding_cost(store: Path, threads: int) -> float:
    """The core-seconds a GB that only decompressing takes, on so many cores."""
    probe = Path(__file__).parents[2] / "target/release/decode-only"
    cores = sorted(os.sched_getaffinity(0))[:threads]
    command = ["taskset", "-c", ",".join(map(str, cores)), probe, "blosc", store / "t2m"]
    return json.loads(subprocess.check_output(command))["wall_s"] * threads / DECODED_GB


def run_jobs(store: Path, answer: np.ndarray, *node_options: str) -> list[tuple[float, float]]:
    """The seconds, and the core-seconds a GB, of each job of a new node."""
    costs = []
    with tempfile.TemporaryDirectory(dir=store.parent) as home, Cluster(Path(home)) as cluster:
        (node,) = cluster.add(1, *node_options, "--scratch-budget=0", "--settle-time=0s")
        for job in range(JOBS_PER_NODE):
            dest, began, idle_s = Path(home, f"{job}.zarr"), time.perf_counter(), cpu_s(node.pid)
            cluster.run(store, dest, *MAIN_JOB)
            costs.append((time.perf_counter() - began, (cpu_s(node.pid) - idle_s) / DECODED_GB))
            np.testing.assert_array_equal(zarr.open_array(dest / "t2m")[0, CHECKED_ROWS], answer)
    return costs


def tensorstore_s(store: Path, answer: np.ndarray, threads: int) -> float:
    """The seconds in which tensorstore reads the year into memory, and NumPy reduces it."""
    import tensorstore

    began = time.perf_counter()
    spec = {"driver": "zarr", "kvstore": f"file://{store}/t2m"}
    year = tensorstore.open(spec).result().read().result()

    def reduce_row(row: int) -> np.ndarray:
        series = np.ascontiguousarray(year[:, row].T, "f8")
        return np.quantile(series, 0.9, axis=1, overwrite_input=True)

    with ThreadPoolExecutor(threads) as workers:
        found = np.array(list(workers.map(reduce_row, range(GRID[0]))))
    took_s = time.perf_counter() - began
    np.testing.assert_array_equal(found[CHECKED_ROWS], answer)
    return took_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", nargs="?", type=Path, default=binary.BINARY)
    parser.add_argument("--threads", nargs="+", type=int, default=[4, 16, 32])
    parser.add_argument("--memory", nargs="+", default=["64GiB"])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--tensorstore", action="store_true", help="time it too; needs 45 GB")
    options = parser.parse_args()
    binary.BINARY = options.build.resolve()
    with tempfile.TemporaryDirectory(prefix="gridshift-bench-") as work:
        store = Path(work, "era.zarr")
        answer = write_year(store, options.seed)
        if options.tensorstore:
            print(f"tensorstore and NumPy: {tensorstore_s(store, answer, os.cpu_count()):.1f} s")
        floors = {threads: decoding_cost(store, threads) for threads in options.threads}
        for threads, memory in itertools.product(options.threads, options.memory):
            first, *later = run_jobs(store, answer, f"--threads={threads}", f"--memory={memory}")
            later_s, later_cost = map(statistics.mean, zip(*later, strict=True))
            print(
                f"threads={threads} memory={memory} first_s={first[0]:.2f} later_s={later_s:.2f} "
                f"first_cost={first[1]:.2f} later_cost={later_cost:.2f} "
                f"decoding_cost={floors[threads]:.2f}"
            )


if __name__ == "__main__":
    main()
