"""Forty users read one archive behind a slow store, and a node is killed at the peak (journal 070).

Prints how long the two-year requests waited, as multiples of a cold one's time alone. Each day has
its own nodes, store and cores, starts with empty caches, and has all its answers checked.
"""

import argparse
import itertools
import json
import math
import multiprocessing
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import numpy as np

from bench.sharing import traffic
from bench.sharing.session import Response, Session, add_options, open_session, parse_options
from bench.sharing.traffic import Request

LEGEND = """\
all: the two-year requests' p50, p95 and longest. first: p50 and p95 of those with a cell that
nobody had asked for. unread: the same of those with a year that nobody had read. kill: the longest
of those in flight at the kill. long: the longer requests' median, over their own time alone.
read: the store's bytes, over those if nothing were shared, and if each year were read once."""


def sleep_until(moment: float):
    time.sleep(max(0, moment - time.time()))


def play(session: Session, requests: list[Request], kill) -> tuple[list[Response], float]:
    """Submits each request at its time. Returns the responses, and the time of the kill."""
    unit_s = session.archive.two_year_bytes / session.store_counts()["bytes_per_s"]
    until_peak_s = traffic.peak(requests) * unit_s
    peak = math.ceil(time.time() + until_peak_s)  # A whole second, so that `date` can name it.
    start = peak - until_peak_s
    end = start + requests[-1].at * unit_s
    print(f"{len(requests)} requests until {end:.0f}; the peak is at {peak}", file=sys.stderr)
    with ThreadPoolExecutor(len(requests) + 1) as users:
        killing, running = users.submit(lambda: (sleep_until(peak), kill())), []
        for request in requests:
            sleep_until(start + request.at * unit_s)
            running.append(users.submit(session.run, request))
    killing.result()
    return [response.result() for response in running], peak


def measure_day(options, variant: str, seed: int) -> dict:
    with open_session(options, variant) as session:
        alone_s, before = session.time_cold_request(), session.status()
        members = [node for node in before["nodes"] if node["id"] != before["coordinator"]]
        command = options.kill_command.format(**random.Random(seed).choice(members))
        requests = traffic.draw(seed, options.requests, session.archive)
        responses, peak = play(
            session, requests, lambda: subprocess.run(command, shell=True, check=True)
        )
        for response in responses:
            session.check(response)
        return {
            "variant": variant,
            "seed": seed,
            "alone_s": round(alone_s, 3),
            "nodes_lost": len(before["nodes"]) - len(session.status()["nodes"]),
            "answers_checked": len(responses),
            **summarise_waits(session, responses, alone_s, peak),
            **summarise_reads(session, requests),
            "waits_s": [round(response.wait_s, 2) for response in responses],
        }


def summarise_waits(session: Session, responses: list[Response], alone_s: float, peak) -> dict:
    requests = [response.request for response in responses]
    slowdowns = np.array([response.wait_s / alone_s for response in responses])
    is_short = np.array([len(request.years) == 2 for request in requests])
    groups = {
        "all": is_short,
        "first_time": is_short & traffic.adds_something(requests, traffic.result_cells),
        "unread_input": is_short & traffic.adds_something(requests, traffic.input_years),
        "at_the_kill": is_short & [it.began < peak < it.ended for it in responses],
    }
    longer = (slowdowns / [request.work(session.archive) for request in requests])[~is_short]
    figures = {name: percentiles(slowdowns[is_member]) for name, is_member in groups.items()}
    return figures | {"longer": percentiles(longer)}


def percentiles(values: np.ndarray) -> dict:
    found = np.percentile(values if len(values) else 0, [50, 95, 100]).round(2).tolist()
    return {"count": len(values)} | dict(zip(("p50", "p95", "max"), found, strict=True))


def summarise_reads(session: Session, requests: list[Request]) -> dict:
    years = [year for request in requests for year in traffic.input_years(request)]

    def stored_bytes(some) -> int:
        return sum(session.archive.stored_bytes(variable, [year]) for variable, year in some)

    return {
        "store_bytes": session.store_counts()["chunk_bytes"],
        "unshared_bytes": stored_bytes(years),
        "distinct_bytes": stored_bytes(set(years)),
    }


def describe(day: dict) -> str:
    return (
        "{variant} {seed}: {alone_s:.2f}s all {all[p50]} {all[p95]} {all[max]} "
        "first {first_time[p50]} {first_time[p95]} unread {unread_input[p50]} {unread_input[p95]} "
        "kill {at_the_kill[max]} long {longer[p50]} read {0:.2f} {1:.2f}"
    ).format(*(day["store_bytes"] / day[of] for of in ("unshared_bytes", "distinct_bytes")), **day)


def take_cores(free_cores: multiprocessing.Queue):
    os.sched_setaffinity(0, free_cores.get())


def measure_side_by_side(options) -> tuple[list[dict], list[str]]:
    """Runs as many days at once as there are cores for. Returns their figures, and any errors."""
    cores, context = sorted(os.sched_getaffinity(0)), multiprocessing.get_context("forkserver")
    at_once = 1 if options.cluster else max(1, len(cores) // options.cores)
    free_cores = context.Queue()
    for number in range(at_once):
        free_cores.put(cores[number * options.cores :][: options.cores])
    with ProcessPoolExecutor(at_once, context, take_cores, (free_cores,)) as pool:
        cases = itertools.product(options.variants, options.seeds)
        days = {case: pool.submit(measure_day, options, *case) for case in cases}
    errors = [f"{case}: {day.exception()}" for case, day in days.items() if day.exception()]
    return [day.result() for day in days.values() if not day.exception()], errors


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser, variants=["cache", "no-cache", "all-off"])
    add = parser.add_argument
    add("--seeds", nargs="+", type=int, default=[1, 2, 3], help="one day for each")
    add("--requests", type=int, default=traffic.TWO_YEAR_REQUESTS, help="of two years, in a day")
    add("--cores", type=int, default=2, help="for each day's nodes, store and clients")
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
