"""A hundred users read one archive behind a slow store, and nodes are killed at the peak.

Prints how long the two-year requests waited, as multiples of a cold one's time alone, and what the
slowest waited for. Each run has its own nodes and store, starts with empty caches, plays one day
after another, and has all its answers checked (journal 1442).
"""

import argparse
import itertools
import json
import multiprocessing
import os
import random
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from functools import partial

import numpy as np
import psutil

from bench.sharing import queue_model, traffic
from bench.sharing.blame import StoreLog
from bench.sharing.session import (
    Response,
    Session,
    add_options,
    check_answer,
    open_session,
    parse_options,
)
from bench.sharing.traffic import Request
from support import gridshift

# The coordinator is among the killed on days whose seed is one of these, modulo five.
COORDINATOR_SEEDS = (2, 4)
# A quarter of the nodes are killed on days whose seed is a multiple of this. On others, one is.
QUARTER_SEED_DIVISOR = 3
NEXT_DAY_SEED_STEP = 1500
# Time passes this many times as fast while no two-year request is open.
IDLE_SPEEDUP = 40
# How much faster the store is after the day, while the reductions of whole periods finish.
NIGHT_SPEEDUP = 100
LEGEND = """\
waits: the two-year requests' p50, p95 and longest. model: their p95 in the queue model, shortest
first and in the best order. long: the years that the longer jobs got done. store, cores: the share
of the day for which they were busy. Below each day, its slowest requests: the wait, the model's in
brackets, the chunks from the store and from the local cache, where the time went, and whom the
store served meanwhile."""

HEADING = (
    "{variant}, seed {seed}, day {day}, {nodes_lost} lost: alone {alone_s} s, waits {waits}, "
    "model {model_p95} {best_p95}, long {long_years} in {played_s} s, store {store_busy}, "
    "cores {cores_busy}, {answers_checked} answers right"
)
SLOW_REQUEST = (
    "  {wait} ({model}) at {at}: {request}, chunks {from_store}+{from_local_cache}, {parts}, "
    "{store_served}"
)


def play(session: Session, requests: list[Request], peak: float, kill) -> list[Response]:
    """Submits each request at its time, and waits for those of two years."""
    unit_s = session.archive.two_year_bytes / session.store_counts()["bytes_per_s"]
    schedule = [(request.at, request) for request in requests] + [(peak, None)]
    submitted, short, start = [], [], time.time()
    with ThreadPoolExecutor(len(requests)) as users:
        for at, request in sorted(schedule, key=lambda event: event[0]):
            wait(short, timeout=max(0, start + at * unit_s - time.time()))
            time.sleep(max(0, start + at * unit_s - time.time()) / IDLE_SPEEDUP)
            start = min(start, time.time() - at * unit_s)
            if not request:
                kill()
            elif request.is_short:
                submitted.append(users.submit(session.run, request))
                short.append(submitted[-1])
            else:
                submitted.append(users.submit(session.run, request, "--detach"))
    return [response.result() for response in submitted]


def choose_victims(status: dict, seed: int) -> list[dict]:
    nodes, kills_coordinator = status["nodes"], seed % 5 in COORDINATOR_SEEDS
    random.Random(seed).shuffle(nodes)
    nodes.sort(key=lambda node: (node["id"] == status["coordinator"]) != kills_coordinator)
    return nodes[: 1 if seed % QUARTER_SEED_DIVISOR else len(nodes) // 4]


def processes(count: int) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(count, multiprocessing.get_context("spawn"))


def core_times_s() -> np.ndarray:
    """The busy time and the total time of the cores that this process may use."""
    cores = [psutil.cpu_times(percpu=True)[core] for core in os.sched_getaffinity(0)]
    return np.sum([(sum(core) - core.idle - core.iowait, sum(core)) for core in cores], axis=0)


def end_long_jobs(session: Session, responses: list[Response]) -> float:
    """Lets the reductions of whole periods finish, and cancels the other jobs, which keep what they
    have committed. Returns how many years they had all got done before."""
    years = 0.0
    for response in responses:
        status = gridshift("status", session.cluster, response.status["id"])
        years += len(response.request.years) * status["bytes_done"] / status["bytes_planned"]
    with ThreadPoolExecutor(len(responses)) as clients:
        by_period = (response.status["id"] for response in responses if response.request.by)
        list(clients.map(partial(gridshift, "cancel", session.cluster, status=None), by_period))
    session.ask_store(f"speedup/{NIGHT_SPEEDUP}")
    for response in responses:
        response.status = gridshift("wait", session.cluster, response.status["id"], status=None)
    session.ask_store("speedup/1")
    return years


def measure_day(session: Session, options, seed: int, earlier: list, alone_s: float) -> dict:
    (requests, peak), killed_at = traffic.draw(seed, options.requests), []
    victims = choose_victims(session.status(), seed)

    # A process is looked up now, since by the peak its id may be another's.
    local = [] if options.kill_command else [psutil.Process(node["pid"]) for node in victims]

    def kill():
        killed_at.append(time.time())
        for process in local:
            process.kill()
        for node in victims if options.kill_command else []:
            subprocess.run(options.kill_command.format(**node), shell=True, check=True)

    before, began, core_times = session.store_counts(), time.time(), core_times_s()
    responses = play(session, requests, peak, kill)
    played_s, (busy_s, total_s) = time.time() - began, core_times_s() - core_times
    store_s = (session.store_counts()["chunk_bytes"] - before["chunk_bytes"]) / before[
        "bytes_per_s"
    ]
    short = [response for response in responses if response.request.is_short]
    store_log = StoreLog(session, short)
    long_years = end_long_jobs(session, [each for each in responses if not each.request.is_short])
    with processes(len(os.sched_getaffinity(0))) as checkers:
        list(checkers.map(partial(check_answer, session.archive), responses))

    earlier.append(requests)
    variant = session.variant
    model = queue_model.waits_by_order(earlier, variant.cache_share, variant.precomputes)
    waits = [
        explain(response, store_log, alone_s, killed_at[0]) | {"model": round(modelled, 2)}
        for response, modelled in zip(short, model["shortest first"], strict=True)
    ]
    return {
        "played_s": round(played_s, 1),
        "nodes_lost": len(victims),
        "answers_checked": len(responses),
        "waits": np.percentile([each["wait"] for each in waits], [50, 95, 100]).round(2).tolist(),
        "model_p95": round(np.percentile(model["shortest first"], 95), 2),
        "best_p95": round(min(np.percentile(each, 95) for each in model.values()), 2),
        "long_years": round(long_years),
        "store_busy": round(store_s / played_s, 2),
        "cores_busy": round(busy_s / total_s, 2),
        "requests": waits,
    }


def explain(response: Response, store_log: StoreLog, alone_s: float, killed_at: float) -> dict:
    """A request's wait and its largest parts, over `alone_s`."""
    request, status = response.request, response.status
    first, last = request.months

    def largest(seconds: dict[str, float]) -> dict[str, float]:
        parts = {name: round(spent_s / alone_s, 2) for name, spent_s in seconds.items()}
        return {name: part for name, part in parts.items() if part >= 0.05}

    return {
        "wait": round(response.wait_s / alone_s, 2),
        "parts": largest(status["time_s"]),
        "store_served": largest(store_log.seconds_for(response)),
        "at": round(request.at, 1),
        "request": f"{'+'.join(request.statistics)} by {request.by} of {request.variable} "
        f"{request.years[0]}-{first}..{request.years[-1]}-{last} in {request.region}",
        "from_store": status["input_chunks"] - status["local_cache_hits"],
        "from_local_cache": status["local_cache_hits"],
        "met_kill": response.began < killed_at < response.ended,
    }


def describe(day: dict) -> str:
    slowest = sorted(day["requests"], key=lambda each: -each["wait"])[: len(day["requests"]) // 12]
    lines = (SLOW_REQUEST.format(**each) + ", met the kill" * each["met_kill"] for each in slowest)
    return "\n".join([HEADING.format(**day), *lines])


def measure_days(options, variant: str, seed: int):
    with open_session(options, variant) as session:
        alone_s, earlier = session.time_cold_request(), []
        session.declare_source()
        for day in range(options.days):
            figures = measure_day(
                session, options, seed + day * NEXT_DAY_SEED_STEP, earlier, alone_s
            )
            run = {"variant": variant, "seed": seed, "day": day + 1, "alone_s": round(alone_s, 2)}
            yield run | figures
            for _ in range(figures["nodes_lost"] if session.add_node else 0):
                session.add_node()


def measure_on(options, run: tuple[int, str], cores: list[int]) -> list[dict]:
    os.sched_setaffinity(0, cores)
    seed, variant = run
    return list(measure_days(options, variant, seed))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser, variants=["cache", "both"])
    parser.set_defaults(nodes=8, read_s=2.0)
    add = parser.add_argument
    add("--seeds", nargs="+", type=int, default=[31, 32, 33], help="a run for each")
    add("--days", type=int, default=1, help="in each run; later days find the caches filled")
    add("--requests", type=int, default=traffic.TWO_YEAR_REQUESTS, help="of two years, in a day")
    add("--at-once", type=int, default=1, help="runs side by side, each on cores of its own")
    add("--kill-command", help="kills the process {pid} on {host}; needed with --cluster")
    options, days = parse_options(parser), []
    if options.cluster and (not options.kill_command or options.at_once > 1):
        parser.error("--cluster needs --kill-command, and takes one run at a time")
    print(LEGEND)
    runs = list(itertools.product(options.seeds, options.variants))
    cores = np.array_split(sorted(os.sched_getaffinity(0)), options.at_once)
    with processes(options.at_once) as runners:
        for first in range(0, len(runs), options.at_once):
            shares = (share.tolist() for share in cores)
            for measured in runners.map(partial(measure_on, options), runs[first:], shares):
                print(*map(describe, measured), sep="\n", flush=True)
                days += measured
                if options.json:
                    options.json.write_text(json.dumps(days) + "\n")
    print("", *(HEADING.format(**day) for day in days), sep="\n")


if __name__ == "__main__":
    main()
