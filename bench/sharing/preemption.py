"""How long a tiny job takes behind each kind of long one, and what preemption costs a mean."""

import argparse
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from bench.common.measures import cpu_s
from support import Cluster, gridshift, wait_until

TINY = ("synth://?years=2000&grid=4x4", "--reduce=max", "--no-reuse", "--user=bo")
MAX_WAIT_S = 20
AMPLE = ("--threads=1", "--memory=2GiB", "--scratch-budget=8GiB", "--cache=4GiB")
CROWDED = ("--threads=8", "--memory=256MiB", "--scratch-budget=0")
RECHUNK = "--chunks=time=all,lat=20,lon=20"

# The nodes' options, the long job's years and grid, and its request.
LONG_JOBS = {
    "mean": (AMPLE, "1980..2024", "600x600", "--reduce=mean"),
    "mean_in_all_memory": (CROWDED, "1980..2024", "400x400", "--reduce=mean"),
    "quantile": (AMPLE, "1980..2024", "600x600", "--reduce=quantile:0.9", "--by=year"),
    "rechunk": (AMPLE, "1980..2024", "300x300", "--chunks=time=year,lat=75,lon=75", "--sink"),
    "passes": (CROWDED, "2000..2001", "600x600", RECHUNK, "--sink"),
    "finishing": (AMPLE, "2000", "90x90", "--chunks=time=all,lat=45,lon=45", "--codec=zstd:19"),
    "copying": (AMPLE, "1980..2024", "100x100", "--reduce=mean", "--by=day", "--chunks=time=day"),
}


def tiny_job_s(cluster: Cluster, dest: Path) -> float:
    source, *request = TINY
    began = time.perf_counter()
    try:
        command = ("run", source, dest, "--cluster", cluster.location, *request)
        gridshift(*command, timeout_s=MAX_WAIT_S)
    except subprocess.TimeoutExpired:
        return float("inf")
    return time.perf_counter() - began


def behind(name: str, repeats: int, work: Path):
    nodes, years, grid, *request = LONG_JOBS[name]
    source = f"synth://?years={years}&grid={grid}"
    with Cluster(work) as cluster:
        cluster.add(2, *nodes)
        alone_s = statistics.median(tiny_job_s(cluster, work / f"alone{n}") for n in range(3))
        if name == "copying":
            cluster.run(source, work / "cached", *request)
        job = cluster.submit(source, work / "long", *request, "--user=ada")
        if name == "finishing":
            wait_until(lambda: cluster.status(job)["strip"] in "fc", "the last read")
        elif name != "copying":
            time.sleep(3)
        walls_s = []
        while len(walls_s) < repeats and cluster.status(job)["state"] == "running":
            walls_s.append(tiny_job_s(cluster, work / f"tiny{len(walls_s)}"))
            if walls_s[-1] > MAX_WAIT_S:
                break
    print(f"{name}: alone {alone_s:.2f} s, behind it", *(f"{wall_s:.2f}" for wall_s in walls_s))


def mean_alone(repeats: int, work: Path):
    with Cluster(work) as cluster:
        nodes = cluster.add(2, *AMPLE)
        for number in range(repeats):
            before_s = sum(cpu_s(node.pid) for node in nodes)
            source = "synth://?years=2000..2001&grid=600x600"
            job = cluster.run(source, work / f"{number}", "--reduce=mean", "--no-reuse")
            used_s = sum(cpu_s(node.pid) for node in nodes) - before_s
            print(
                f"mean alone: {job['wall_s']:.2f} s, {used_s:.2f} CPU s, {job['bytes_sent']} sent"
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=[*LONG_JOBS, "mean_alone"])
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    for name in options.only or [*LONG_JOBS, "mean_alone"]:
        with tempfile.TemporaryDirectory() as work:
            if name == "mean_alone":
                mean_alone(options.repeats, Path(work))
            else:
                behind(name, options.repeats, Path(work))


if __name__ == "__main__":
    main()
