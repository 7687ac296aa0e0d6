"""The main job, a median, a mean and a plain rechunk on one machine, alternately with Dask P2P.

The input is stored, compressed and realistic (`fields.py`). Each run gets a fresh cluster, whose
start-up is not timed. All is measured from outside, and every answer is compared with NumPy's.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np
import psutil

from bench.common import answers, fields
from bench.common.answers import QUANTILES, TILE, YEARS
from support import ROOT, Peak, binary, folder_bytes, gridshift

REDUCTIONS = {
    "p90": ("--by=year", "--reduce=quantile:0.9"),
    "median": ("--by=year", "--reduce=median"),
    "mean": ("--by=year", "--reduce=mean"),
    "rechunk": (),
}
# A real archive is at rest. Files that are younger than this would be hashed as they are read.
SETTLE_S = 12
# The same values without compression, for each format that has some.
UNCOMPRESSED = {"blosc": "none", "zstd": "none", "deflate": "none", "int16-deflate": "int16"}


@contextlib.contextmanager
def ready_gridshift(job: str, source: Path, home: Path, codec: str, nodes=1, use_bounds=True):
    """Yields the process ids of a new cluster, and a function that runs the job on it."""
    cluster = home / "cluster"
    request = ("--var=t2m", f"--chunks=time=year,lat={TILE},lon={TILE}", *REDUCTIONS[job])
    run = ("run", source, home / "out", *request, f"--codec={codec}", f"--cluster={cluster}")
    run += () if use_bounds else ("--no-cutoffs",)
    gridshift("up", cluster, "--cache=0", f"--scratch={home / 'scratch'}", f"--nodes={nodes}")
    try:
        yield (
            [node["pid"] for node in gridshift("status", cluster)["nodes"]],
            lambda: gridshift(*run),
        )
    finally:
        # In 60cf308, `down` fails if the node has stopped before it replies.
        gridshift("down", cluster, status=None)


@contextlib.contextmanager
def ready_dask(job: str, source: Path, home: Path, codec: str, zarrs=False):
    script = Path(__file__).with_name("dask_p2p.py")
    command = [sys.executable, script, source, home / "out", home / "scratch", f"--codec={codec}"]
    command += [f"--tile={TILE}", "--years", *map(str, YEARS)]
    command += [f"--quantile={QUANTILES[job]}"] if QUANTILES[job] else []
    command += ["--zarrs"] if zarrs else []
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as peer:

        def expect(word: str):
            if peer.stdout.readline().strip() != word:
                raise RuntimeError(f"Dask ended before it was {word}")

        def run():
            print(file=peer.stdin, flush=True)
            expect("done")

        expect("ready")
        children = psutil.Process(peer.pid).children(recursive=True)
        yield [peer.pid, *(child.pid for child in children)], run


ENGINES = {
    "dask": ready_dask,
    "dask-zarrs": partial(ready_dask, zarrs=True),
    "gridshift": ready_gridshift,
    "gridshift-4": partial(ready_gridshift, nodes=4),
    "plain": partial(ready_gridshift, use_bounds=False),
    "plain-4": partial(ready_gridshift, nodes=4, use_bounds=False),
}
USUAL_ENGINES = ["dask", "dask-zarrs", "gridshift", "gridshift-4"]


def measure(pids: list[int], run, scratch: Path) -> dict:
    processes = [psutil.Process(pid) for pid in pids]

    def cpu_s() -> float:
        client = os.times()
        servers = sum(sum(process.cpu_times()[:2]) for process in processes)
        return servers + client.children_user + client.children_system

    with (
        Peak(lambda: sum(process.memory_info().rss for process in processes), 0.02) as memory,
        Peak(lambda: folder_bytes(scratch, pids), 0.25) as spill,
    ):
        cpu_before_s, began = cpu_s(), time.perf_counter()
        run()
        wall_s, cpu_after_s = time.perf_counter() - began, cpu_s()
    return {
        "wall_s": wall_s,
        "cpu_s": cpu_after_s - cpu_before_s,
        "memory_bytes": memory.value,
        "scratch_bytes": spill.value,
    }


def print_run(run: dict):
    print(
        f"{run['job']:8} {run['format']:14} {run['engine']:12} {run['wall_s']:6.2f} s "
        f"{run['cpu_s']:6.1f} CPU s {run['memory_bytes'] / 1e9:6.2f} GB memory "
        f"{run['scratch_bytes'] / 1e9:6.2f} GB scratch",
        flush=True,
    )


def medians_of(runs: list[dict]) -> dict[tuple, dict]:
    """For each job, format and engine, a run that is made of the medians of its figures."""
    groups = {}
    for run in runs:
        groups.setdefault((run["job"], run["format"], run["engine"]), []).append(run)
    figures = ("wall_s", "cpu_s", "memory_bytes", "scratch_bytes")
    return {
        case: own[0] | {name: statistics.median(run[name] for run in own) for name in figures}
        for case, own in groups.items()
    }


def print_medians(runs: list[dict], decode_s: dict[str, float]):
    print("\nMedians")
    medians = medians_of(runs)
    for (job, form, engine), ours in medians.items():
        print_run(ours)
        if engine.startswith("dask"):
            continue
        peers = [medians.get((job, form, peer)) for peer in ("dask", "dask-zarrs")]
        if peer := min(filter(None, peers), key=lambda run: run["wall_s"], default=None):
            print(
                f"{'':8} {peer['wall_s'] / ours['wall_s']:.1f}x as fast as {peer['engine']}, "
                f"in {ours['memory_bytes'] / peer['memory_bytes']:.0%} of its memory"
            )
        if form in decode_s and (plain := medians.get((job, UNCOMPRESSED[form], engine))):
            ratio = ours["wall_s"] / (plain["wall_s"] + decode_s[form])
            print(
                f"{'':8} {ratio:.2f}x the uncompressed time plus {decode_s[form]:.2f} s to decode"
            )


def decoding_s(source: Path) -> float:
    """What the fastest library takes just to decompress the chunks, on the same cores."""
    codec = source.name.removeprefix("int16-")
    probe = [ROOT / "target/release/decode-only", codec, source / "t2m"]
    return json.loads(subprocess.check_output(probe))["wall_s"]


def cases(options) -> list[tuple[str, str, str, Path]]:
    """Each job, format, engine and binary to run. All formats are tried on the first job."""
    return [
        (job, form, engine, build)
        for job in options.jobs
        for form in (options.formats if job == options.jobs[0] else options.other_formats)
        for engine in options.engines
        for build in options.builds[: 1 if engine.startswith("dask") else None]
        if not (engine.startswith("dask") and (job == "mean" or form == "int16"))
    ]


def benchmark(options, data: Path, home: Path) -> list[dict]:
    expected, runs = answers.cached(data, options.jobs), []
    for _, (job, form, engine, build) in itertools.product(range(options.repeats), cases(options)):
        binary.BINARY = build
        (home / "scratch").mkdir(parents=True)
        with ENGINES[engine](job, data / form, home, options.codec) as (pids, run):
            figures = measure(pids, run, home / "scratch")
        np.testing.assert_array_equal(answers.found(home / "out", job), expected[job], engine)
        is_compared = len(options.builds) > 1 and not engine.startswith("dask")
        name = f"{engine}@{build.name}" if is_compared else engine
        runs.append({"job": job, "format": form, "engine": name} | figures)
        print_run(runs[-1])
        shutil.rmtree(home)
    return runs


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", nargs="+", choices=REDUCTIONS, default=list(REDUCTIONS))
    formats = {"nargs": "+", "choices": fields.FORMATS}
    parser.add_argument("--formats", **formats, default=list(fields.FORMATS), help="first job's")
    parser.add_argument("--other-formats", **formats, default=["zstd"], help="the other jobs'")
    parser.add_argument("--builds", nargs="+", type=Path, default=[binary.BINARY])
    parser.add_argument("--engines", nargs="+", choices=ENGINES, default=USUAL_ENGINES)
    parser.add_argument("--no-dask", action="store_true")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, default=min(16, len(os.sched_getaffinity(0))))
    parser.add_argument("--grid", default="300x600")
    parser.add_argument("--seed", type=int, default=random.randrange(2**31))
    parser.add_argument("--codec", choices=("zstd:1", "none"), default="zstd:1")
    parser.add_argument("--work", default="/dev/shm", help="needs 70 GB for all formats")
    parser.add_argument("--keep", type=Path, help="a folder in which the input is kept for reuse")
    parser.add_argument("--json", help="a file for the options and every run")
    options = parser.parse_args()
    if options.no_dask:
        options.engines = [engine for engine in options.engines if not engine.startswith("dask")]
    return options


def main():
    options = parse_options()
    formats = list(dict.fromkeys(form for _, form, _, _ in cases(options)))
    with tempfile.TemporaryDirectory(prefix="gridshift-bench-", dir=options.work) as work:
        data, grid = options.keep or Path(work), tuple(map(int, options.grid.split("x")))
        fields.write(data, ["none", *formats], options.seed, grid)
        time.sleep(SETTLE_S)
        sizes = (f"{form} {folder_bytes(data / form) / 1e9:.1f} GB" for form in formats)
        print(f"seed {options.seed}, {options.cores} cores; stored: {', '.join(sizes)}")
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
        runs = benchmark(options, data, Path(work) / "run")
        compared = [form for form in formats if UNCOMPRESSED.get(form) in formats]
        decode_s = {form: decoding_s(data / form) for form in compared}
    print_medians(runs, decode_s)
    if options.json:
        settings = {name: getattr(options, name) for name in ("cores", "grid", "seed", "codec")}
        record = settings | {"decode_s": decode_s, "runs": runs}
        Path(options.json).write_text(json.dumps(record, indent=1) + "\n")


if __name__ == "__main__":
    main()
