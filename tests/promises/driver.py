"""Keeps a cluster busy with several clients, and watches their results, until SIGTERM.

It judges nothing, and harms nothing but the cache. Every story is played at least once, and to its
end. Four users never rest. A crowd of forty comes in bursts, and mostly wants the same few years.
Beside them a few archivists change the sources of running jobs.
"""

import argparse
import itertools
import multiprocessing
import signal
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from promises.archivist import ARCHIVISTS_STORIES, Archivist
from promises.client import MISSED, STORIES, Client
from promises.command import ENDS, command
from promises.office import Office, harm_the_cache
from promises.reader import Reader
from promises.record import Recorder
from promises.workload import Workload, record_reference

# How long woken nodes get to do harm, and all nodes to drop their spill, before the last look.
SETTLE_S = 10
FEW, CROWD = 4, 40
BURST_EVERY_S = 15
LAST_LOOKERS = 6


def play(client: Client, first_stories, stories, crowd: bool, stop: threading.Event, cache_harmed):
    for story in first_stories:
        while story(client) == MISSED:
            pass
    while True:
        # Three in four wait for the next burst, and the others keep the nodes busy until then.
        rests = crowd and client.random.random() < 0.75
        if stop.wait(-time.time() % BURST_EVERY_S if rests else 0) and cache_harmed.is_set():
            return
        client.random.choice(stories)(client)


def poll_results(clients: list[Client], done: threading.Event):
    """Each round looks at every client's current DEST, and at one of its earlier ones."""
    for turn in itertools.count():
        for dests in filter(None, (client.dests for client in clients)):
            dests[-1].reader.look()
            dests[turn % len(dests)].reader.look()
        if done.wait(0.05):
            return


def poll_status(cluster: str, record: Recorder, done: threading.Event):
    while not done.wait(0.25):
        status = command("status", cluster, "--patience=1s")["report"]
        open_jobs = (job for job in status.get("jobs", ()) if job["state"] not in ENDS)
        record(
            "status",
            coordinator=status.get("coordinator"),
            nodes=[node["id"] for node in status.get("nodes", ())],
            addresses=[node["address"] for node in status.get("nodes", ())],
            jobs={job["id"]: job["sub_shuffles_committed"] for job in open_jobs},
        )


def look_afresh(readers: list[tuple[str, str]], folder: Path):
    record = Recorder(folder, "reader")
    for url, name in readers:
        Reader(url, name, record).look("last")


def look_a_last_time(clients: list[Client], record: Recorder):
    """With new readers, which remember nothing, in several processes, since Zarr is slow."""
    readers = [dest.reader for client in clients for dest in client.dests]
    left = [(reader.url, reader.name) for reader in readers if not reader.wiped]
    shares = [left[n::LAST_LOOKERS] for n in range(LAST_LOOKERS)]
    with ProcessPoolExecutor(LAST_LOOKERS, multiprocessing.get_context("spawn")) as pool:
        list(pool.map(look_afresh, shares, itertools.repeat(record.folder)))


def drive(cluster: str, folder: str, record: Recorder, stop, seed: int, crowd: bool, scale=1):
    workload = Workload(f"{folder}/data", scale, crowd)
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(record_reference, workload, itertools.repeat(record)))
    office, count = Office(cluster, folder), CROWD if crowd else FEW
    clients = [Client(f"user{n}", seed, office, workload, record) for n in range(count)]
    for n, client in enumerate(clients):
        client.colleague = clients[n - 1]
    stories = STORIES + (Client.asks_for_popular_years,) * (len(STORIES) if crowd else 0)
    parts = [(client, STORIES[n::count], stories, crowd) for n, client in enumerate(clients)]
    archivists = len(ARCHIVISTS_STORIES) if crowd else 2
    for n in range(archivists):
        clients.append(Archivist(f"archivist{n}", seed, office, workload, record))
        parts.append((clients[-1], ARCHIVISTS_STORIES[n::archivists], ARCHIVISTS_STORIES, crowd))
    done, cache_harmed = threading.Event(), threading.Event()
    with ThreadPoolExecutor(len(clients) + 3) as pool:
        watchers = [
            pool.submit(poll_results, clients, done),
            pool.submit(poll_status, cluster, record, done),
            pool.submit(harm_the_cache, cluster, record, seed, done, cache_harmed),
        ]
        watchers[-1].add_done_callback(lambda _: cache_harmed.set())
        try:
            list(pool.map(lambda part: play(*part, stop, cache_harmed), parts))
            time.sleep(SETTLE_S)
        finally:
            stop.set()
            done.set()
    for watcher in watchers:
        watcher.result()
    look_a_last_time(clients, record)
    record("finished", seed=seed)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster")
    parser.add_argument("folder", help="an empty folder or s3:// URL that all nodes reach")
    parser.add_argument("record", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--crowd", action="store_true", help="forty users, and not four")
    parser.add_argument("--scale", type=int, default=1, help="how many times wider the grids are")
    given = parser.parse_args()
    terminated = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: terminated.set())
    recorder = Recorder(given.record, "driver")
    drive(given.cluster, given.folder, recorder, terminated, given.seed, given.crowd, given.scale)
