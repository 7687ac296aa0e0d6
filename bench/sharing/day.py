"""A busy day of users who read ERA5's chunks from one store, with nodes lost at the peak.

Prints each wait over its ideal, what the store was asked for, and what the slowest requests waited
for. Each run has its own nodes and store, starts with empty caches, and has all its answers
checked. The last line is a summary for programs to read (journal 3990).
"""

import argparse
import itertools
import json
import os
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from bench.common.measures import cpu_s
from bench.sharing import report, traffic
from bench.sharing.archive import Archive
from bench.sharing.blame import StoreLog
from bench.sharing.session import Response, Session, make_parser, open_archive, open_session
from bench.sharing.traffic import Request, Series

# The coordinator is among the killed on days whose seed is one of these, modulo five.
COORDINATOR_SEEDS = (2, 4)
# A quarter of the nodes are killed on days whose seed is a multiple of this. On others, one is.
QUARTER_SEED_DIVISOR = 3
# A multiple of both, so that each day of a run has the same kind of loss.
NEXT_DAY_SEED_STEP = 1500


def kill_nodes(session: Session, seed: int, coordinator_pid: int) -> str:
    """Kills the seed's nodes, and says which those were."""
    nodes = [node for node in session.cluster.nodes if node.poll() is None]
    kills_coordinator = seed % 5 in COORDINATOR_SEEDS
    random.Random(seed).shuffle(nodes)
    nodes.sort(key=lambda node: (node.pid == coordinator_pid) != kills_coordinator)
    victims = nodes[: 1 if seed % QUARTER_SEED_DIVISOR else max(1, len(nodes) // 4)]
    for node in victims:
        node.kill()
    return (
        f"{len(victims)} of {len(nodes)} nodes lost" + " with the coordinator" * kills_coordinator
    )


def play(session: Session, day: list[Series], peak_s: float, seed: int) -> tuple[list, str]:
    """Returns the responses in the order of `day`, and which nodes were lost."""
    status = session.ask("status")
    (leader,) = (node for node in status["nodes"] if node["id"] == status["coordinator"])
    start = time.monotonic()

    def sleep_until(at_s: float):
        time.sleep(max(0, start + at_s - time.monotonic()))

    def submit(request: Request) -> Response:
        sleep_until(request.at_s)
        return session.run(request)

    with ThreadPoolExecutor(len(day)) as users:
        responses = users.map(lambda series: [submit(request) for request in series], day)
        sleep_until(peak_s)
        lost = kill_nodes(session, seed, leader["pid"])
        return list(itertools.chain(*responses)), lost


def core_times_s() -> np.ndarray:
    """The busy time and the total time of the cores that this process may use."""
    cores = [psutil.cpu_times(percpu=True)[core] for core in os.sched_getaffinity(0)]
    return np.sum([(sum(core) - core.idle - core.iowait, sum(core)) for core in cores], axis=0)


def measure_day(session: Session, seed: int, earlier: list[Request], alone_s: float) -> dict:
    day, peak_s = traffic.draw(seed, session.options.requests, session.options.day_s)
    store_pid = session.store.process.pid
    began, core_times, store_cpu_s = time.time(), core_times_s(), cpu_s(store_pid)
    responses, lost = play(session, day, peak_s, seed)
    played_s, (busy_s, total_s) = time.time() - began, core_times_s() - core_times
    figures = {
        "played_s": played_s,
        "peak_s": peak_s,
        "lost": lost,
        "cores_busy": busy_s / total_s,
        "store_cores": (cpu_s(store_pid) - store_cpu_s) / played_s,
    }
    log = StoreLog(session, began)
    session.check_answers()
    figures |= report.measure(session, day, responses, began, earlier, log, alone_s)
    earlier += itertools.chain(*day)
    return figures


def measure_run(options, archive: Archive, build: str, seed: int) -> Iterator[dict]:
    program = options.baseline.resolve() if build == "baseline" else None
    if program:
        options = argparse.Namespace(**vars(options) | {"uniform_access": False})
    with open_session(options, archive, program) as session:
        alone_s, earlier = session.time_cold_globe(), []
        if options.precompute:
            session.declare_source()
        for day in range(options.days):
            session.add_missing_nodes()
            figures = measure_day(session, seed + day * NEXT_DAY_SEED_STEP, earlier, alone_s)
            yield {"build": build, "seed": seed, "day": day + 1} | figures


def main():
    parser = make_parser(__doc__)
    add = parser.add_argument_group("the day").add_argument
    add("--seeds", nargs="+", type=int, default=[random.randrange(10**6)], help="a run for each")
    add("--baseline", type=Path, help="a binary that runs alternately, without --uniform-access")
    add("--precompute", action="store_true", help="declare the archive with `gridshift precompute`")
    add("--requests", type=int, default=120, help="in a day; with under 60 there are no long jobs")
    add("--day-s", type=float, default=150, help="the time in which they arrive")
    add("--days", type=int, default=1, help="in each run; later days find the caches filled")
    options, days = parser.parse_args(), []
    if options.requests < 12 or options.nodes < 2:
        parser.error("a day needs at least 12 requests and 2 nodes")
    archive = open_archive(options)
    builds = ["candidate", "baseline"] if options.baseline else ["candidate"]
    for seed, build in itertools.product(options.seeds, builds):
        for day in measure_run(options, archive, build, seed):
            print(report.describe(day), end="\n\n", flush=True)
            days.append(day)
            if options.json:
                options.json.write_text(json.dumps(days) + "\n")
    print(report.summary_line(days))


if __name__ == "__main__":
    main()
