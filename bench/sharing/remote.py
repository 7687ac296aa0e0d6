"""A remote client's cached question at 50 ms, and a running job beside a hundred such clients."""

import argparse
import contextlib
import itertools
import math
import multiprocessing
import random
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import gridshift as gs
from bench.common.measures import cpu_s
from support import Cluster, gridshift
from support.clients.laptop import Institute
from support.faults.link import Link

ROUND_TRIP_S = 0.05
CLIENTS_PER_PROCESS = 25


def ask(institute: gs.RemoteClient, archive: Path):
    t2m = institute.source(archive)["t2m"].sel(time=slice("2019", "2020"))
    return t2m.resample(time="YS").quantile(0.9).compute()


def cached_question(site: Institute, repeats: int) -> float:
    """The median time from connecting to the values."""
    expected, times_s = ask(site.connect(), site.era), []
    for _ in range(repeats):
        with Link(site.port, ROUND_TRIP_S) as link:
            began = time.perf_counter()
            answer = ask(site.connect(url=link.url), site.era)
            wall_s, round_trips = time.perf_counter() - began, link.round_trips
            time.sleep(0.5)  # The client deletes the temporary result meanwhile.
        assert answer.identical(expected)
        print(f"from connect to the values: {wall_s:.2f} s, {round_trips} round trips")
        times_s.append(wall_s)
    return statistics.median(times_s)


def be_clients(url, fingerprint, tokens, archive, pause_s, ready, stop, waits):
    """Each token's user asks the cached question, at random times that are `pause_s` apart."""

    def be_client(institute):
        while not stop.wait(random.expovariate(1 / pause_s)):
            began = time.perf_counter()
            is_right = ask(institute, archive).identical(expected)
            waits.append(time.perf_counter() - began if is_right else None)

    clients = [gs.connect(url, token=token, fingerprint=fingerprint) for token in tokens]
    expected = ask(clients[0], archive)
    ready.wait()
    with ThreadPoolExecutor(len(clients)) as threads:
        list(threads.map(be_client, clients))


@contextlib.contextmanager
def clients(site: Institute, tokens: list[str], pause_s: float):
    """Yields the list of the clients' waits."""
    context = multiprocessing.get_context("spawn")
    count = math.ceil(len(tokens) / CLIENTS_PER_PROCESS)
    groups = [tokens[first::count] for first in range(count)]
    with context.Manager() as manager:
        ready, stop, waits = context.Barrier(len(groups) + 1), context.Event(), manager.list()
        rest = (site.era, pause_s, ready, stop, waits)
        processes = [
            context.Process(target=be_clients, args=(site.url, site.fingerprint, group, *rest))
            for group in groups
        ]
        for process in processes:
            process.start()
        ready.wait(timeout=300)
        try:
            yield (found := [])
        finally:
            stop.set()
            for process in processes:
                process.join()
        found += waits[:]
    assert None not in found
    assert not any(process.exitcode for process in processes)


def beside_clients(site: Institute, options) -> float:
    """The job's median time beside the clients, over that alone."""
    alone_s, beside_s = [], []
    users = (f"user{number}" for number in range(options.clients))
    tokens = [gridshift("token", "create", site.folder, user)["token"] for user in users]
    source, numbers = f"synth://?years=2000..2001&grid={options.grid}", itertools.count()

    def timed_job(times_s: list[float]) -> str:
        before_s = sum(cpu_s(node.pid) for node in site.cluster.nodes)
        request = ("--by=year", "--reduce=quantile:0.9", "--no-reuse")
        job = site.cluster.run(source, site.home / f"job{next(numbers)}.zarr", *request)
        used_s = sum(cpu_s(node.pid) for node in site.cluster.nodes) - before_s
        times_s.append(job["wall_s"])
        return f"{job['wall_s']:.2f} s, {used_s:.1f} CPU s on the nodes"

    for _ in range(options.repeats):
        print("job alone:", timed_job(alone_s))
        with clients(site, tokens, options.pause_s) as waits:
            beside = timed_job(beside_s)
        print(
            f"beside {options.clients} clients: {beside}; {len(waits)} questions, "
            f"median {statistics.median(waits):.2f} s, slowest {max(waits):.2f} s"
        )
    return statistics.median(beside_s) / statistics.median(alone_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--clients", type=int, default=100)
    parser.add_argument("--pause-s", type=float, default=10, help="between a client's questions")
    parser.add_argument("--grid", default="900x1800", help="of the running job's two years")
    options = parser.parse_args()
    node_options = (f"--threads={options.threads}", "--memory=2GiB", "--cache=1GiB")
    with tempfile.TemporaryDirectory() as work, Cluster(Path(work)) as cluster:
        site = Institute(cluster, Path(work), options.nodes, *node_options, "--settle-time=0s")
        question_s, ratio = cached_question(site, options.repeats), beside_clients(site, options)
    print(f"medians: a question takes {question_s:.2f} s, and the job {ratio:.3f} times as long")


if __name__ == "__main__":
    main()
