"""Forty users read one archive behind a slow store, and a node is killed at the peak (journal 101).

Prints how long the two-year requests waited, as multiples of a cold one's time alone. Each run has
its own nodes, store and cores, starts with empty caches, plays one day after another, and has all
its answers checked.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait

import numpy as np
import psutil

from bench.sharing import traffic
from bench.sharing.session import Response, Session, add_options, open_session, parse_options
from bench.sharing.traffic import Request

# The coordinator is killed on days whose seed is one of these, modulo five. On others, a member is.
COORDINATOR_SEEDS = (2, 4)
NEXT_DAY_SEED_STEP = 1000
LEGEND = """\
Each line is a variant, its traffic, its seed and the day. all: the two-year requests' p50, p95 and
longest. first: p50 and p95 of those with a cell that nobody had asked for. kill: the longest of
those in flight at the kill. long: the longer requests' median, over their own time alone. read: the
store's bytes over those if nothing were shared. cores: the share of the cores that was busy."""


def play(session: Session, requests: list[Request], kill) -> tuple[list[Response], float]:
    """Submits each request at its time, but skips the time in which no request is open.

    Returns the responses, and the time of the kill.
    """
    unit_s = session.archive.two_year_bytes / session.store_counts()["bytes_per_s"]
    schedule = [(request.at, request) for request in requests] + [(traffic.peak(requests), None)]
    submitted, start = [], time.time()
    with ThreadPoolExecutor(len(requests)) as users:
        for at, request in sorted(schedule, key=lambda event: event[0]):
            wait(submitted, timeout=max(0, start + at * unit_s - time.time()))
            start = min(start, time.time() - at * unit_s)
            if request:
                submitted.append(users.submit(session.run, request))
            else:
                killed_at = time.time()
                kill()
    return [response.result() for response in submitted], killed_at


def choose_victim(status: dict, seed: int) -> dict:
    is_coordinator = seed % 5 in COORDINATOR_SEEDS
    nodes = [n for n in status["nodes"] if (n["id"] == status["coordinator"]) == is_coordinator]
    return random.Random(seed).choice(nodes)


def core_times_s() -> np.ndarray:
    """The busy time and the total time of the cores that this process may use."""
    cores = [psutil.cpu_times(percpu=True)[core] for core in os.sched_getaffinity(0)]
    return np.sum([(sum(core) - core.idle - core.iowait, sum(core)) for core in cores], axis=0)


def measure_days(options, variant: str, kind: str, seed: int) -> list[dict]:
    with open_session(options, variant) as session:
        alone_s, earlier, days = session.time_cold_request(), [], []
        run = {"variant": variant, "traffic": kind, "seed": seed, "alone_s": round(alone_s, 3)}
        if session.variant.precomputes:
            run["precomputing_s"] = round(session.time_cold_request(is_declared=True), 3)
        session.declare_source()
        for day in range(options.days):
            if day and session.add_node:
                session.add_node()
            day_seed = seed + day * NEXT_DAY_SEED_STEP
            requests = traffic.draw(day_seed, options.requests, session.archive)
            requests = traffic.mix(day_seed, requests) if kind == "mixed" else requests
            command = options.kill_command.format(**choose_victim(session.status(), day_seed))
            figures = measure_day(session, requests, earlier, alone_s, command)
            days.append(run | {"day": day + 1} | figures)
            print(describe(days[-1]), file=sys.stderr, flush=True)
            earlier += requests
        return days


def measure_day(session: Session, requests, earlier, alone_s: float, kill_command: str) -> dict:
    nodes, store_bytes = len(session.status()["nodes"]), session.store_counts()["chunk_bytes"]
    began, core_times = time.time(), core_times_s()
    responses, killed_at = play(
        session, requests, lambda: subprocess.run(kill_command, shell=True, check=True)
    )
    played_s, (busy_s, total_s) = time.time() - began, core_times_s() - core_times
    for response in responses:
        session.check(response)
    archive = session.archive
    return {
        "played_s": round(played_s, 1),
        "busy_share_of_cores": round(busy_s / total_s, 2),
        "nodes_lost": nodes - len(session.status()["nodes"]),
        "answers_checked": len(responses),
        "store_bytes": session.store_counts()["chunk_bytes"] - store_bytes,
        "unshared_bytes": sum(archive.stored_bytes(r.variable, r.years) for r in requests),
        **summarise_waits(session, responses, earlier, alone_s, killed_at),
        "waits_s": [round(response.wait_s, 2) for response in responses],
        "began_s": [round(response.began - began, 2) for response in responses],
        "killed_s": round(killed_at - began, 2),
    }


def summarise_waits(session: Session, responses, earlier, alone_s: float, killed_at: float) -> dict:
    requests = [response.request for response in responses]
    slowdowns = np.array([response.wait_s / alone_s for response in responses])
    is_short = np.array([len(request.years) == 2 for request in requests])

    def adds(parts) -> list[bool]:
        return traffic.adds_something(earlier + requests, parts)[len(earlier) :]

    groups = {
        "all": is_short,
        "first_time": is_short & adds(traffic.result_cells),
        "unread_input": is_short & adds(traffic.input_years),
        "at_the_kill": is_short & [r.began < killed_at < r.ended for r in responses],
    }
    longer = (slowdowns / [request.work(session.archive) for request in requests])[~is_short]
    figures = {name: percentiles(slowdowns[is_member]) for name, is_member in groups.items()}
    return figures | {"longer": percentiles(longer)}


def percentiles(values: np.ndarray) -> dict:
    found = np.percentile(values if len(values) else 0, [50, 95, 100]).round(2).tolist()
    return {"count": len(values)} | dict(zip(("p50", "p95", "max"), found, strict=True))


def describe(day: dict) -> str:
    return (
        "{variant} {traffic} {seed}/{day}: {alone_s:.2f}s all {all[p50]} {all[p95]} {all[max]} "
        "first {first_time[p50]} {first_time[p95]} kill {at_the_kill[max]} long {longer[p50]} "
        "read {0:.2f} cores {busy_share_of_cores}"
    ).format(day["store_bytes"] / day["unshared_bytes"], **day)


def take_cores(free_cores: multiprocessing.Queue):
    os.sched_setaffinity(0, free_cores.get())


def measure_side_by_side(options) -> tuple[list[dict], list[str]]:
    """Runs as many clusters at once as there are cores for. Returns their days and errors."""
    cores, context = sorted(os.sched_getaffinity(0)), multiprocessing.get_context("forkserver")
    at_once = 1 if options.cluster else max(1, len(cores) // options.cores)
    free_cores = context.Queue()
    for number in range(at_once):
        free_cores.put(cores[number * options.cores :][: options.cores])
    with ProcessPoolExecutor(at_once, context, take_cores, (free_cores,)) as pool:
        cases = itertools.product(options.variants, options.traffic, options.seeds)
        runs = {case: pool.submit(measure_days, options, *case) for case in cases}
    errors = [f"{case}: {run.exception()!r}" for case, run in runs.items() if run.exception()]
    return [day for run in runs.values() if not run.exception() for day in run.result()], errors


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser, variants=["cache", "precompute", "both"])
    add = parser.add_argument
    add("--seeds", nargs="+", type=int, default=[11, 12, 13, 14, 15], help="a run for each")
    add("--traffic", nargs="+", choices=["usual", "mixed"], default=["usual", "mixed"])
    add("--days", type=int, default=2, help="in each run; later days find the caches filled")
    add("--requests", type=int, default=traffic.TWO_YEAR_REQUESTS, help="of two years, in a day")
    add("--cores", type=int, default=4, help="for each run's nodes, store and clients")
    add("--kill-command", help="kills the process {pid} on {host}; needed with --cluster")
    options = parse_options(parser)
    if options.cluster and not options.kill_command:
        parser.error("--cluster needs --kill-command")
    options.kill_command = options.kill_command or "kill -9 {pid}"
    days, errors = measure_side_by_side(options)
    if options.json:
        options.json.write_text(json.dumps(days) + "\n")
    print(LEGEND, *map(describe, days), sep="\n")
    checked, lost = (sum(day[name] for day in days) for name in ("answers_checked", "nodes_lost"))
    print(f"{checked} answers are right; {lost} nodes were lost in {len(days)} days", flush=True)
    sys.exit("\n".join(errors) or None)


if __name__ == "__main__":
    main()
