"""Small benchmarks, each of one promise about time. Every run is printed."""

import argparse
import os
import random
import resource
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.common.measures import cpu_s, require_same_bytes
from support import MAIN_JOB, Cluster, gridshift
from support.watch import resident_bytes

TWO_YEARS = (*MAIN_JOB, "--sel=time=2019..2020")


def timed(call, *args):
    began = time.perf_counter()
    outcome = call(*args)
    return time.perf_counter() - began, outcome


def report(name: str, walls_s: list[float]) -> float:
    median_s = statistics.median(walls_s)
    print(f"  {name}: median {median_s:.3f} s of", *(f"{wall_s:.3f}" for wall_s in walls_s))
    return median_s


def plan(options, _work: Path):
    """`plan` at 11250 x 22500: under 1 s and 200 MB."""
    source = "synth://?years=1980..2024&grid=11250x22500&seed=7"
    for name, request in (("45 years", MAIN_JOB), ("2019..2020", TWO_YEARS)):
        runs = [timed(gridshift, "plan", source, *request) for _ in range(options.repeats)]
        found = "{sub_shuffles} sub-shuffles, {input_chunks} input chunks".format(**runs[0][1])
        report(f"{name} ({found})", [wall_s for wall_s, _ in runs])
    # A child's peak starts from its parent's, so this errs upwards.
    print(f"  at most {resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 1024:.0f} MiB")


def two_of_45(options, work: Path):
    """Two years out of 45 take within 10% of the same two years stored alone."""
    walls_s = {"1980..2024": [], "2019..2020": []}
    for years in walls_s:
        gridshift(
            "synth", work / years, f"--years={years}", "--grid=75x150", f"--seed={options.seed}"
        )
    with Cluster(work) as cluster:
        cluster.add(4, "--memory=2GiB")
        cluster.run(work / "2019..2020", work / "out-warm", *TWO_YEARS)
        for repeat in range(options.repeats):
            for years, own in walls_s.items():
                dest = work / f"out-{years}-{repeat}"
                own.append(timed(cluster.run, work / years, dest, *TWO_YEARS)[0])
    require_same_bytes(list(work.glob("out-*")))
    among_s, alone_s = (report(f"from {years}", own) for years, own in walls_s.items())
    print(f"  ratio {among_s / alone_s:.2f}")


def latency(options, work: Path):
    """A tiny request on a running cluster, from submit to commit: under 1 s."""
    source = f"synth://?years=2019..2019&grid=75x150&seed={options.seed}"
    dests = [work / f"out-{repeat}" for repeat in range(4 * options.repeats)]
    with Cluster(work) as cluster:
        cluster.add(4)
        runs = [timed(cluster.run, source, d, *MAIN_JOB, "--sel=time=2019-01-01") for d in dests]
    require_same_bytes(dests)
    report("one day", [wall_s for wall_s, _ in runs])


def mean(options, work: Path):
    """A yearly mean on 4 nodes sends under 10% of what it reads."""
    source = f"synth://?years=2019..2020&grid=300x600&seed={options.seed}"
    with Cluster(work) as cluster:
        cluster.add(4, "--memory=2GiB")
        outcome = cluster.run(source, work / "out", *MAIN_JOB[:-1], "--reduce=mean")
    print(f"  sent {outcome['bytes_sent'] / outcome['bytes_read']:.1%}")


def run_on_16_nodes(source: str, home: Path, kill_after_s: float | None):
    with Cluster(home) as cluster:
        nodes = cluster.add(16, "--threads=1", "--memory=1GiB")
        began = time.perf_counter()
        job = cluster.submit(source, home / "out", *MAIN_JOB)
        if kill_after_s:
            time.sleep(kill_after_s)
            random.choice(nodes).kill()
        outcome = cluster.wait(job)
        return time.perf_counter() - began, outcome["bytes_read"]


def lost_node(options, work: Path):
    """The main job on 16 nodes, with any one of them killed halfway."""
    source = f"synth://?years=2019..2020&grid=450x900&seed={options.seed}"
    whole, hurt = [], []
    for repeat in range(options.repeats):
        whole.append(run_on_16_nodes(source, work / f"whole-{repeat}", None))
        hurt.append(run_on_16_nodes(source, work / f"hurt-{repeat}", whole[-1][0] / 2))
    require_same_bytes(list(work.glob("*/out")))
    medians_s = []
    for name, runs in (("no fault", whole), ("one killed", hurt)):
        medians_s.append(report(name, [wall_s for wall_s, _ in runs]))
        print("    GB read:", *(f"{bytes_read / 1e9:.1f}" for _, bytes_read in runs))
    print(f"  ratio {medians_s[1] / medians_s[0]:.2f}")


def long_queue(options, work: Path):
    """What the coordinator spends on a queue of 2,000 jobs, filled and cancelled three times."""
    with Cluster(work) as cluster, ThreadPoolExecutor(24) as users:
        # It has no room for the one tile of these jobs, so all that it spends goes on coordinating.
        budgets = ("--memory=1GiB", "--scratch-budget=0", "--cache=1GiB")
        pid = cluster.add(1, *budgets, "--first-come-first-served")[0].pid
        median = ("--chunks=lat=all,lon=all", "--by=year", "--reduce=median")
        cluster.add(1, "--threads=1")

        def submit(seed: int) -> str:
            source = f"synth://?years=1980..2024&grid=160x200&seed={seed}"
            request = (*median, "--sel=time=2019..2020", f"--user=u{seed % 40}")
            return cluster.submit(source, work / f"out-{seed}", *request)

        def measure(state: str):
            before_s = cpu_s(pid)
            time.sleep(10)
            share = (cpu_s(pid) - before_s) / 10
            print(f"  {state}: {share:.1%} of a core, {resident_bytes(pid) >> 20} MiB")

        cluster.submit("synth://?years=1700..2200&grid=160x200", work / "endless", *median)
        measure("one job")
        for first in (1, 2000, 4000):
            jobs = list(users.map(submit, range(first, first + 1999)))
            measure("2,000 jobs")
            list(users.map(lambda job: gridshift("cancel", cluster.location, job), jobs[::-1]))
            measure("one job")


SCENARIOS = {
    scenario.__name__: scenario
    for scenario in (plan, two_of_45, latency, mean, lost_node, long_queue)
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--seed", type=int, default=random.randrange(2**31))
    parser.add_argument("--work", default="/dev/shm", help="needs 20 GB for two_of_45")
    options = parser.parse_args()
    print(f"seed {options.seed}, {len(os.sched_getaffinity(0))} cores")
    for name, scenario in SCENARIOS.items():
        if name in options.only:
            print(scenario.__doc__, flush=True)
            with tempfile.TemporaryDirectory(prefix="gridshift-bench-", dir=options.work) as work:
                scenario(options, Path(work))


if __name__ == "__main__":
    main()
