"""Forty users whose cold requests share no input: their waits, with a node killed at the peak.

Without --cluster it starts local nodes, once for each build and way of queueing. With it, it
measures the cluster as it was started; --compare then sets the saved runs side by side.
"""

import argparse
import contextlib
import dataclasses
import itertools
import json
import multiprocessing
import os
import random
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import psutil
import xarray as xr

from bench.common.check_cells import check_cells, check_counts
from bench.sharing import workload
from bench.sharing.forty_users import choose_victim
from bench.sharing.workload import KINDS, YEARS, Request
from support import Cluster, binary, gridshift
from support.data.synthetic_reference import hours_of
from support.servers.s3 import S3Server

QUEUEING = {"fair": (), "first come": ("--first-come-first-served",)}
SCALES = {
    "full": {"nodes": 16, "cold": 100, "alone_s": 5.0},
    "quick": {"nodes": 6, "cold": 40, "alone_s": 1.0},
}
ROWS, TILE = 300, 75
CHECKERS = 3
S3_CORES = 2
PATIENCE_S = 7200


@dataclasses.dataclass
class Answer:
    request: Request
    columns: int
    dest: str
    began: float
    ended: float
    status: dict

    @property
    def wait_s(self) -> float:
        return self.ended - self.began


class SharedCluster:
    """Submits requests to a cluster as its users would, and checks every answer as it comes."""

    def __init__(self, cluster: str, results: str):
        self.cluster, self.results = cluster, results
        # Each seed acts as another variable, which no earlier run has left in the cache.
        self.first_seed = random.randrange(2**40)
        self.spare_variables, self.numbers = itertools.count(10**6), itertools.count()
        self.columns = 2 * TILE
        self.checkers = ProcessPoolExecutor(
            CHECKERS, multiprocessing.get_context("forkserver"), lower_priority
        )
        self.checks: list[Future] = []

    def cold(self, kind=KINDS[0], years=range(2019, 2021), **how) -> Request:
        return Request(next(self.spare_variables), kind, years, **how)

    def ask(self, request: Request, unit_s=0.0) -> Answer:
        seed, years = self.first_seed + request.variable, request.years
        dest = f"{self.results}/{self.first_seed:x}-{next(self.numbers)}"
        run = (
            *("run", f"synth://?years=1980..2024&grid={ROWS}x{self.columns}&seed={seed}", dest),
            *(f"--cluster={self.cluster}", f"--user={request.user}", "--var=t2m", "--by=year"),
            f"--sel=time={years[0]}..{years[-1]}",
            f"--isel=lat=0:{request.kind.rows(ROWS)}",
            f"--chunks=time=year,lat={TILE},lon={TILE}",
            f"--reduce=quantile:{request.kind.quantile}",
        )
        began = time.time()
        if request.cancel_after is None:
            status = gridshift(*run, timeout_s=PATIENCE_S)
        else:
            job = gridshift(*run, "--detach")["job"]
            sleep_until(began + request.cancel_after * unit_s)
            status = gridshift("cancel", self.cluster, job)
        answer = Answer(request, self.columns, dest, began, time.time(), status)
        self.checks.append(self.checkers.submit(check, answer, seed))
        return answer

    def status(self) -> dict:
        return gridshift("status", self.cluster)


def check(answer: Answer, seed: int):
    """Every year is right. Only those of a cancelled request may instead be absent."""
    request, result = answer.request, xr.open_zarr(answer.dest, chunks=None).load()
    if list(result["time"].dt.year) != list(request.years):
        raise SystemExit(f"{answer.dest} has the wrong years")
    if result["t2m"].shape[1:] != (request.kind.rows(ROWS), answer.columns):
        raise SystemExit(f"{answer.dest} has the wrong region")
    corners = TILE * np.argwhere(np.ones(np.array(result["t2m"].shape[1:]) // TILE))
    for index, year in enumerate(request.years):
        hours, found = hours_of(year, year), result.isel(time=index)
        if answer.status["state"] == "cancelled" and found["t2m"].isnull().all():
            continue
        one_in_each_tile = corners + np.random.default_rng().integers(0, TILE, corners.shape)
        grid = (ROWS, answer.columns)
        check_counts(found["t2m_count"], hours, seed)
        check_cells(found, hours, seed, grid, request.kind.quantile, one_in_each_tile)


def lower_priority():
    """Lowers this process's priority, and moves it to any cores that the benchmark leaves."""
    os.setsid()  # Linux may share the cores between sessions before it looks at priorities.
    os.nice(19)
    if others := set(range(os.cpu_count())) - os.sched_getaffinity(0):
        os.sched_setaffinity(0, others)


def sleep_until(moment: float):
    time.sleep(max(0, moment - time.time()))


def say(text: str):
    print(time.strftime("%H:%M:%S"), text, flush=True)


def time_alone(shared: SharedCluster, least_s: float) -> dict[str, float]:
    """Widens the grid until every kind of request takes long enough, and times each."""
    shared.ask(shared.cold())
    while True:
        alone_s = {
            kind.name: statistics.median(shared.ask(shared.cold(kind)).wait_s for _ in "123")
            for kind in KINDS
        }
        times = ", ".join(f"{name} {wait_s:.2f} s" for name, wait_s in alone_s.items())
        say(f"alone at {ROWS}x{shared.columns}: {times}")
        if (shortest_s := min(alone_s.values())) >= least_s:
            return alone_s
        shared.columns = TILE * int(shared.columns / TILE * least_s / shortest_s + 1)


def beside_a_long_job(shared: SharedCluster, unit_s: float) -> dict:
    """Runs 45 years alone, and again with a cold request and its repeat now and then."""
    long_alone_s = shared.ask(shared.cold(years=YEARS)).wait_s
    cold, repeats = [], []
    with ThreadPoolExecutor() as background:
        long = background.submit(shared.ask, shared.cold(years=YEARS))
        while time.sleep(random.uniform(1, 3) * unit_s) or not long.done():
            cold.append(shared.ask(shared.cold(user=workload.USERS[len(cold) % 39 + 1])))
            repeats.append(shared.ask(cold[-1].request))
    long = long.result()
    beside = [answer.wait_s / unit_s for answer in cold if answer.ended < long.ended]
    years_per_s = (len(YEARS) + 2 * len(cold)) / (max(long.ended, cold[-1].ended) - long.began)
    return {
        "cold beside 45 years, x alone": beside,
        "repeat beside 45 years, s": [answer.wait_s for answer in repeats],
        "repeat on an idle cluster, s": [shared.ask(answer.request).wait_s for answer in cold],
        "45 years alone, s": long_alone_s,
        "throughput beside 45 years, x alone": years_per_s / (len(YEARS) / long_alone_s),
    }


def simulate_day(shared: SharedCluster, requests, alone_s: dict, unit_s: float, kill) -> dict:
    """Submits each request at its time, but skips the time in which no request is open."""
    before, asked, start = shared.status(), [], time.time()
    nodes = len(before["nodes"])
    schedule = [(request.at, request) for request in requests] + [(workload.peak(requests), None)]
    say(f"{len(requests)} requests on {nodes} nodes")
    with ThreadPoolExecutor(len(requests)) as users:
        for at, request in sorted(schedule, key=lambda event: event[0]):
            wait(asked, timeout=max(0, start + at * unit_s - time.time()))
            start = min(start, time.time() - at * unit_s)
            if request:
                asked.append(users.submit(shared.ask, request, unit_s))
            else:
                peak = time.time()
                kill()
    answers, after = [answer.result() for answer in asked], shared.status()
    return summarise(answers, alone_s, peak) | {
        "nodes lost": nodes - len(after["nodes"]),
        "coordinators lost": int(before["coordinator"] != after["coordinator"]),
    }


def summarise(answers: list[Answer], alone_s: dict, peak: float) -> dict:
    """Classifies the answers by what had been computed before, without trusting the engine."""
    requests = [answer.request for answer in answers]
    ideal_ends, work = workload.ideal_ends(requests), workload.work(requests)
    cold, ideal, overlapping, repeats, long = [], [], [], [], []
    for number, (answer, request) in enumerate(zip(answers, requests, strict=True)):
        done = (a.request.sub_shuffles for a in answers if a.ended < answer.began)
        if request.cancel_after is not None:
            continue
        if request.is_long:
            long.append(answer)
        elif work[number] == 1:
            cold.append(answer)
            ideal.append(ideal_ends[number] - request.at)
        else:
            (repeats if request.sub_shuffles <= set().union(*done) else overlapping).append(answer)

    def slowdowns(some):
        return [answer.wait_s / alone_s[answer.request.kind.name] for answer in some]

    in_flight = [answer for answer in cold + overlapping if answer.began < peak < answer.ended]
    ideal_peak = workload.peak(requests)
    ideal_in_flight = [
        end - requests[number].at
        for number, end in ideal_ends.items()
        if requests[number].at < ideal_peak < end and requests[number].cancel_after is None
    ]

    def is_by_itself(answer):
        return sum(a.began < answer.ended and answer.began < a.ended for a in answers) == 1

    return {
        "cold, x alone": slowdowns(cold),
        # Far from 1 if the machines' speed has drifted since the times alone were taken.
        "those with no company, x alone": slowdowns(filter(is_by_itself, cold)),
        "cold on an ideal cluster, x alone": ideal,
        "cold, s": [answer.wait_s for answer in cold],
        "overlapping, s": [answer.wait_s for answer in overlapping],
        "repeat, s": [answer.wait_s for answer in repeats],
        "in flight at the kill, x alone": slowdowns(in_flight),
        "the same on an ideal cluster": ideal_in_flight,
        "45 years, s": [answer.wait_s for answer in long],
        "input chunks read for repeats": sum(answer.status["input_chunks"] for answer in repeats),
        "cancelled": sum(answer.status["state"] == "cancelled" for answer in answers),
        "users": len({request.user for request in requests}),
        "load": sum(work) / requests[-1].at,
    }


def measure(shared: SharedCluster, options, kill) -> dict:
    shared.columns = options.columns
    alone_s = time_alone(shared, options.alone_s)
    # Later runs get the same grid and the same times of arrival, so their waits can be compared.
    options.columns, options.alone_s = shared.columns, 0
    options.unit_s = options.unit_s or alone_s[KINDS[0].name]
    figures = {"columns": shared.columns} | {f"{k} alone, s": s for k, s in alone_s.items()}
    if "beside" in options.parts:
        figures |= beside_a_long_job(shared, alone_s[KINDS[0].name])
        show({"not yet checked": figures})
    if "day" in options.parts:
        requests = workload.draw(options.seed, options.cold, options.burst)
        figures |= simulate_day(shared, requests, alone_s, options.unit_s, kill)
        show({"not yet checked": figures})
    with shared.checkers:
        checked = [check.result() for check in shared.checks]
    return figures | {"answers checked": len(checked)}


def measure_locally(options, node_options) -> dict:
    with contextlib.ExitStack() as stack:
        store = home = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.work)))
        if options.s3:
            # A store has processors of its own. Children inherit those of their parent.
            cores = sorted(os.sched_getaffinity(0))
            os.sched_setaffinity(0, cores[-S3_CORES:])
            server = stack.enter_context(S3Server(home))
            os.sched_setaffinity(0, cores[:-S3_CORES])
            stack.callback(os.sched_setaffinity, 0, cores)
            os.environ |= server.env
            store = server.bucket()
        cluster = stack.enter_context(Cluster(home, f"{store}/cluster"))
        budgets = ("--threads=1", "--memory=2GiB", "--scratch-budget=4GiB", "--cache=32GiB")
        cluster.add(options.nodes, *budgets, *node_options)
        victim = psutil.Process(choose_victim(cluster.status(), options.seed)["pid"])
        return measure(SharedCluster(cluster.location, f"{store}/results"), options, victim.kill)


def show(runs: dict[str, dict]):
    def cell(figure) -> str:
        if not isinstance(figure, list):
            return f"{figure:.4g}"
        p50, p95 = np.percentile(figure or [np.nan], [50, 95])
        return f"p50 {p50:.2f}  p95 {p95:.2f}  of {len(figure)}"

    print(f"{'':36}", *(f"{name:32}" for name in runs))
    for name in dict.fromkeys(name for run in runs.values() for name in run):
        print(f"{name:36}", *(f"{cell(run.get(name, [])):32}" for run in runs.values()), flush=True)


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--scale", choices=SCALES, default="full", help=f"sets the next three: {SCALES}")
    add("--nodes", type=int, help="how many local nodes to start")
    add("--cold", type=int, help="cold requests; there are as many popular ones")
    add("--alone-s", type=float, help="the grid is widened until a request takes this long")
    add("--columns", type=int, default=2 * TILE, help="the grid's width to begin with")
    add("--unit-s", type=float, help="scales the day; by default the first run's time alone")
    add("--burst", type=float, default=2, help="a user's requests in one sitting, on average")
    add("--seed", type=int, default=1, help="of who asks what, and when")
    add("--parts", nargs="+", choices=("beside", "day"), default=("beside", "day"))
    add("--queueing", nargs="+", choices=QUEUEING, default=QUEUEING, help="for local nodes")
    add("--builds", nargs="+", type=Path, default=[binary.BINARY], help="for local nodes")
    add("--work", help="where local nodes keep their files")
    add("--s3", action="store_true", help="local nodes keep CLUSTER and results on a local S3")
    add("--cluster", help="a running cluster, to which this user is the operator")
    add("--results", help="with --cluster: a folder or s3:// URL that its nodes can write to")
    add("--kill-command", default="true", help="with --cluster: kills a node; run at the peak")
    add("--json", type=Path, help="where to save the figures")
    add("--compare", nargs="+", type=Path, metavar="JSON", help="only show saved figures")
    parser.set_defaults(**SCALES[parser.parse_args().scale])
    options = parser.parse_args()
    if bool(options.cluster) != bool(options.results):
        parser.error("--cluster and --results go together")
    return options


def main():
    options = parse()
    if options.compare:
        saved = (json.loads(path.read_text()) for path in options.compare)
        runs = {name: figures for some in saved for name, figures in some.items()}
    elif options.cluster:

        def kill():
            subprocess.run(options.kill_command, shell=True, check=True)

        shared = SharedCluster(options.cluster, options.results)
        runs = {options.cluster: measure(shared, options, kill)}
    else:
        runs = {}
        for binary.BINARY, name in itertools.product(options.builds, options.queueing):
            runs[f"{name}, {binary.BINARY.name}"] = measure_locally(options, QUEUEING[name])
    if options.json:
        options.json.write_text(json.dumps(runs))
    show(runs)


if __name__ == "__main__":
    main()
