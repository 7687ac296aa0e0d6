"""Compares builds on nodes that see each other as separate machines. Needs root.

Each node has one core and a network namespace. By default its link is more than it can fill.
The builds run alternately, and must write the same bytes.
"""

import argparse
import contextlib
import os
import statistics
import tempfile
from pathlib import Path

from bench.common.measures import require_same_bytes
from support import MAIN_JOB, Cluster
from support.faults.network import Network

JOBS = {"p90": MAIN_JOB, "median": (*MAIN_JOB[:-1], "--reduce=median")}


def start(binary: Path, home: Path, machines: dict) -> Cluster:
    instead = ("sh", "-c", 'shift; exec "$0" "$@"', binary)
    cluster = Cluster(home, client_wrapper=instead)
    for core, machine in machines.items():
        options = ("--threads=1", "--memory=2GiB", f"--listen={machine.address}:0")
        cluster.add(1, *options, wrapper=(*machine.wrapper, "taskset", "-c", core, *instead))
    return cluster


def compare(clusters: dict[Path, Cluster], job: str, grid: str, runs: int):
    walls_s = {binary: [] for binary in clusters}
    for run in range(runs + 1):
        source, results = f"synth://?years=2019..2020&grid={grid}&seed={run}", []
        for binary, cluster in list(clusters.items())[:: 1 if run % 2 else -1]:
            dest = cluster.home / f"{job}-{run}"
            walls_s[binary].append(cluster.run(source, dest, *JOBS[job])["wall_s"])
            results.append(dest)
        require_same_bytes(results)
    for binary, (_warm_up, *timed) in walls_s.items():
        each = " ".join(f"{wall_s:.2f}" for wall_s in timed)
        print(f"{job:7} {binary}: median {statistics.median(timed):.2f} s of {each}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+", type=Path)
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=JOBS)
    parser.add_argument("--grid", default="600x1200")
    parser.add_argument("--mbit-s", type=int, default=100_000, help="of each link")
    parser.add_argument("--runs", type=int, default=7)
    parser.add_argument("--work", help="where the nodes keep their files")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(Network())
        machines = {core: network.add(options.mbit_s) for core in os.sched_getaffinity(0)}
        network.hub.enter()
        clusters = {}
        for binary in options.binaries:
            home = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.work)))
            clusters[binary] = stack.enter_context(start(binary.resolve(), home, machines))
        for job in options.jobs:
            compare(clusters, job, options.grid, options.runs)


if __name__ == "__main__":
    main()
