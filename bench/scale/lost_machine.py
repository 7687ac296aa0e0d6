"""What a lost machine costs the main job, on nodes that each have a namespace. Needs root.

The builds run alternately, each time on new nodes, and must always write the same bytes.
"""

import argparse
import itertools
import os
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from bench.common.measures import cpu_s, require_same_bytes
from support import MAIN_JOB, Cluster, wait_until
from support.faults.network import Network


def start(binary: Path, home: Path, machines: dict) -> Cluster:
    instead = ("sh", "-c", 'shift; exec "$0" "$@"', binary)
    cluster = Cluster(home, client_wrapper=instead)
    for core, machine in machines.items():
        options = ("--threads=1", "--memory=2GiB", f"--listen={machine.address}:0")
        cluster.add(1, *options, wrapper=(*machine.wrapper, "taskset", "-c", core, *instead))
    return cluster


def lose_one(cluster: Cluster, network: Network, machines: list, is_silent: bool):
    """Kills a node that does not coordinate. If it `is_silent`, its port does not even refuse."""
    status = cluster.status()
    spared = next(node["pid"] for node in status["nodes"] if node["id"] == status["coordinator"])
    victim = next(at for at in (5, 6) if cluster.nodes[at].pid != spared)
    if is_silent:
        network.cut([machines[victim]], [*machines, network.hub])
    cluster.nodes[victim].kill()


def run(cluster: Cluster, network: Network, machines: list, options, dest: Path, share: float):
    """Returns the time, the processor time, and how often the input was read."""
    source = f"synth://?years=2019..2020&grid={options.grid}&seed=7"
    job = cluster.submit(source, dest, *MAIN_JOB)

    def is_due():
        time.sleep(0.1)
        status = cluster.status(job)
        return status["bytes_done"] >= share * status["bytes_planned"]

    if share:
        wait_until(is_due, "the time for the fault")
        lose_one(cluster, network, machines, options.silent)
    outcome = cluster.wait(job)
    if share and options.silent:
        network.heal()
    processor_s = sum(cpu_s(node.pid) for node in cluster.nodes)
    return outcome["wall_s"], processor_s, outcome["bytes_read"] / outcome["bytes_planned"]


def compare(options, network: Network, machines: dict, work: Path):
    costs, results = defaultdict(list), []
    for _, share, binary in itertools.product(range(options.runs), options.at, options.binaries):
        results.append(work / str(len(results)) / "out")
        with start(binary.resolve(), results[-1].parent, machines) as cluster:
            cost = run(cluster, network, [*machines.values()], options, results[-1], share)
        require_same_bytes([results[0], results[-1]])
        costs[share, binary].append(cost)
    for (share, binary), runs in costs.items():
        walls_s, processor_s, reads = zip(*runs, strict=True)
        each = " ".join(f"{wall_s:.1f}" for wall_s in walls_s)
        print(
            f"lost at {share:4.0%}, {binary}: median {statistics.median(walls_s):.1f} s of {each};",
            f"{statistics.median(processor_s):.0f} CPU s; read {statistics.median(reads):.2f}x",
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+", type=Path)
    parser.add_argument("--at", nargs="+", type=float, default=[0, 0.25, 0.45], help="0: no fault")
    parser.add_argument("--silent", action="store_true", help="the machine vanishes, ports and all")
    parser.add_argument("--grid", default="700x1400")
    parser.add_argument("--mbit-s", type=int, default=400, help="of each link")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--work", help="where the nodes keep their files")
    options = parser.parse_args()
    with Network() as network, tempfile.TemporaryDirectory(dir=options.work) as work:
        machines = {core: network.add(options.mbit_s) for core in os.sched_getaffinity(0)}
        network.hub.enter()
        compare(options, network, machines, Path(work))


if __name__ == "__main__":
    main()
