"""Times everyday requests alternately with the fastest peer, and checks every answer.

The last table has median seconds from opening the input to the answer: from Python, from the
command line, and for the peer. Gridshift starts its own node each time and syncs what it writes.
The peers are warm, and do not sync. They are xarray with flox and zarrs on Dask's threads (t) or
processes (p), xarray alone (x), and CDO (c). The ratio is Python's time over the peer's.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import traceback
import warnings
from pathlib import Path
from statistics import geometric_mean, median

import numpy as np
import xarray as xr

import support
from bench.sweep import archives, engines
from bench.sweep.cases import CASES, GROWTH, Case

OUTPUT = Path("output")
PEAK_METER = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True, capture_output=True)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
"""
"""A child's peak memory is at least its parent's, so a small process starts the command."""


def empty_folder(name: str) -> Path:
    folder = (OUTPUT / name).absolute()
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    os.sync()  # Otherwise the next run's syncs would wait for this deletion.
    return folder


def sample(answer: engines.Answer) -> xr.DataArray:
    """The first, middle and last time step of an answer."""
    if isinstance(answer, Path):
        answer = xr.open_dataset(answer, engine="zarr" if answer.is_dir() else "netcdf4").t2m
    steps = answer.sizes.get("time", 0)
    with contextlib.closing(answer):
        return (answer.isel(time=[0, steps // 2, -1]) if steps > 1 else answer).squeeze().compute()


def check(ours: xr.DataArray, theirs: xr.DataArray, tolerance: float) -> None:
    theirs = theirs.transpose(*ours.dims)
    if ours.dtype.kind == "M":
        np.testing.assert_array_equal(ours, theirs)
    else:
        np.testing.assert_allclose(ours, theirs, rtol=0, atol=tolerance)


def measure(case: Case, peers: dict[str, engines.Engine], repeats: int) -> dict[str, list[float]]:
    """The seconds of each run. All peers run once, and only the fastest goes on."""
    ours = {"python": engines.python_api} | ({"cli": engines.command_line} if case.flags else {})
    runs_s, samples = {name: [] for name in ours | peers}, {}
    for repeat in range(repeats):
        for name in runs_s:
            folder, began = empty_folder("result"), time.perf_counter()
            answer = (ours | peers)[name](case, folder)
            runs_s[name].append(time.perf_counter() - began)
            if repeat == 0:
                samples[name] = sample(answer)
        if repeat == 0 and peers:
            fastest = min(peers, key=runs_s.get)
            runs_s = {name: runs_s[name] for name in [*ours, fastest]}
            for name in ours:
                check(samples[name], samples[fastest], case.tolerance)
    return runs_s


def growth(flags: str, repeats: int) -> str:
    """How time and peak memory grow from one year to ten."""
    runs = {"maps": [], "decade": []}
    for archive in [*runs] * repeats:
        places = [archives.path(archive), empty_folder("result") / "out.zarr"]
        command = [support.BINARY, "run", *places, "--memory", engines.MEMORY, *flags.split()]
        began = time.perf_counter()
        peak = int(subprocess.check_output([sys.executable, "-Sc", PEAK_METER, *command]))
        runs[archive].append((time.perf_counter() - began, peak))
    seconds, memory = np.median(runs["decade"], axis=0) / np.median(runs["maps"], axis=0)
    return f"time x{seconds:.1f} memory x{memory:.1f}"


def summarize(runs: dict[str, dict[str, list[float]]]) -> list[str]:
    lines, ratios = ["case python cli peer ratio"], {}
    for name, runs_s in runs.items():
        python_s, peer = median(runs_s["python"]), [*runs_s][-1]
        cli = f"{median(runs_s['cli']):.2f}" if "cli" in runs_s else "-"
        line = f"{name} {python_s:.2f} {cli}"
        if peer not in ("python", "cli"):
            ratios[name] = python_s / median(runs_s[peer])
            line += f" {median(runs_s[peer]):.2f}{peer} {ratios[name]:.2f}"
        lines.append(line)
    ratios.pop("small", None)
    if ratios:
        mean, slow = geometric_mean(ratios.values()), sum(ratio > 0.8 for ratio in ratios.values())
        lines.append(f"{engines.CORES} cores, large cases: {slow} above 0.8, geomean {mean:.3f}")
    return lines


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    names = [*CASES, "growth"]
    parser.add_argument("folder", type=Path, help="on a disk; it keeps 6 GB of input")
    parser.add_argument("--cases", nargs="+", choices=names, default=names, metavar="CASE")
    parser.add_argument("--grid", type=int, nargs=2, default=(160, 320), help="multiples of 40, 80")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--no-peers", action="store_true", help="time only Gridshift, unchecked")
    parser.add_argument("--json", type=os.path.abspath, help="a file for the time of every run")
    return parser.parse_args()


def main() -> bool:
    options = parse_arguments()
    warnings.simplefilter("ignore")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Print the table so far.
    options.folder.mkdir(parents=True, exist_ok=True)
    os.chdir(options.folder)
    os.environ["PYTHONWARNINGS"] = "ignore"
    os.environ["PATH"] = f"{support.BINARY.parent}:{os.environ['PATH']}"
    archives.write_all(options.seed, tuple(options.grid))
    os.environ["XDG_CACHE_HOME"] = str(empty_folder("cache"))
    runs, notes, failed = {}, [], []
    with contextlib.ExitStack() as stack:
        os.environ.update(stack.enter_context(support.S3Server(Path.cwd())).env)
        client = stack.enter_context(engines.dask_workers())
        for name in options.cases:
            try:
                if name == "growth":
                    for label, flags in GROWTH.items():
                        notes.append(f"10x {label}: {growth(flags, options.repeats)}")
                    continue
                peers = {} if options.no_peers else engines.peers(CASES[name], client)
                runs[name] = measure(CASES[name], peers, options.repeats)
                rounded = {engine: np.round(own, 2).tolist() for engine, own in runs[name].items()}
                print(name, rounded, flush=True)
            except KeyboardInterrupt:
                failed.append(f"stopped at {name}")
                break
            except Exception:
                traceback.print_exc()
                failed.append(f"{name} FAILED")
    shutil.rmtree(OUTPUT)
    if options.json:
        Path(options.json).write_text(json.dumps(runs))
    print("", *summarize(runs), *notes, *failed, sep="\n")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
