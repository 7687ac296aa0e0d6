"""Keeps a cluster busy with several clients, and watches their results, until SIGTERM.

It judges nothing, and harms nothing but the cache. Every story is played at least once, and to its
end. Four users never rest. A crowd of forty comes in bursts, and mostly wants the same few years.
Beside them a few editors change the sources of running jobs, and a few users try the
small print.
"""

import argparse
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from promises.observers.monitor import poll_metrics, poll_status, recall_endings
from promises.observers.reader_pool import PROCESSES, Readers
from promises.record import Recorder
from promises.users.admin import Admin, harm_the_cache
from promises.users.client import MISSED, STORIES, Client
from promises.users.command import heed_ctrl_c
from promises.users.edge_cases import EDGE_CASE_STORIES, EdgeCaseUser
from promises.users.source_editor import SOURCE_EDITOR_STORIES, SourceEditor
from promises.users.workload import Workload, record_reference

# How long woken nodes get to do harm, and all nodes to drop their spill, before the last look.
SETTLE_S = 10
FEW, CROWD = 4, 40
SPECIALISTS, SPECIALISTS_IN_A_CROWD = 2, 6
BURST_EVERY_S = 15


@dataclass
class Part:
    client: Client
    first_stories: tuple
    later_stories: tuple
    played_first: threading.Event = field(default_factory=threading.Event)


@dataclass
class Cues:
    """Some stories must catch a job before it ends, and an undisturbed cluster is too quick.

    So the other users, and whoever deals the faults, go on until all stories have been `played`.
    """

    played: threading.Event = field(default_factory=threading.Event)
    stop: threading.Event = field(default_factory=threading.Event)


def play(part: Part, crowd: bool, cues: Cues):
    client = part.client
    try:
        for story in part.first_stories:
            while story(client) == MISSED:
                print(f"No job was caught, so once more: {story}", flush=True)
    finally:
        part.played_first.set()
    while True:
        # Three in four wait for the next burst, and the others keep the nodes busy until then.
        rests = crowd and client.random.random() < 0.75
        if cues.stop.wait(-time.time() % BURST_EVERY_S if rests else 0) and cues.played.is_set():
            return
        client.random.choice(part.later_stories)(client)


def announce(played: threading.Event, duties: list[threading.Event]):
    for duty in duties:
        duty.wait()
    played.set()


def poll_results(clients: list[Client], done: threading.Event):
    """Each round looks at every client's current DEST, and at one of its earlier ones."""
    for turn in itertools.count():
        for dests in filter(None, (client.dests for client in clients)):
            dests[-1].reader.look()
            dests[turn % len(dests)].reader.look()
        if done.wait(0.05):
            return


def look_a_last_time(clients: list[Client], readers: Readers):
    """With new readers, which remember nothing. Of a wiped DEST only the later use is left."""
    left = {dest.url: dest.name for client in clients for dest in client.dests}
    with ThreadPoolExecutor(2 * PROCESSES) as pool:
        list(pool.map(lambda url: readers.new(url, left[url]).look("last"), left))


def cast(seed: int, crowd: bool, *world) -> list[Part]:
    count = CROWD if crowd else FEW
    users = [Client(f"user{n}", seed, *world) for n in range(count)]
    for n, user in enumerate(users):
        user.colleague = users[n - 1]
    stories = STORIES + (Client.asks_for_popular_years,) * (len(STORIES) if crowd else 0)
    parts = [Part(user, STORIES[n::count], stories) for n, user in enumerate(users)]
    count = SPECIALISTS_IN_A_CROWD if crowd else SPECIALISTS
    for kind, theirs in ((SourceEditor, SOURCE_EDITOR_STORIES), (EdgeCaseUser, EDGE_CASE_STORIES)):
        for n in range(count):
            specialist = kind(f"{kind.__name__.lower()}{n}", seed, *world)
            parts.append(Part(specialist, theirs[n::count], theirs))
    return parts


def perform(parts: list[Part], cluster: str, record: Recorder, cues: Cues, seed: int, crowd: bool):
    done, cache_harmed = threading.Event(), threading.Event()
    duties = [cache_harmed, *(part.played_first for part in parts)]
    with ThreadPoolExecutor(len(parts) + 5) as pool:
        watchers = [
            pool.submit(announce, cues.played, duties),
            pool.submit(poll_results, [part.client for part in parts], done),
            pool.submit(poll_status, cluster, record, done),
            pool.submit(poll_metrics, cluster, record, done),
            pool.submit(harm_the_cache, cluster, record, seed, done, cache_harmed),
        ]
        watchers[-1].add_done_callback(lambda _: cache_harmed.set())
        try:
            list(pool.map(lambda part: play(part, crowd, cues), parts))
            time.sleep(SETTLE_S)
        finally:
            cues.stop.set()
            done.set()
    for watcher in watchers:
        watcher.result()


def drive(cluster: str, folder: str, record: Recorder, cues: Cues, seed: int, crowd: bool, scale=1):
    workload = Workload(f"{folder}/data", scale, crowd)
    with ThreadPoolExecutor(3) as pool:
        references = pool.map(record_reference, workload, itertools.repeat(record))
        with Readers(record) as readers:
            list(references)
            parts = cast(seed, crowd, Admin(cluster, folder), workload, readers, record)
            perform(parts, cluster, record, cues, seed, crowd)
            look_a_last_time([part.client for part in parts], readers)
    recall_endings(cluster, record)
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
    heed_ctrl_c()
    cued = Cues()
    signal.signal(signal.SIGTERM, lambda *_: cued.stop.set())
    recorder = Recorder(given.record, "driver")
    drive(given.cluster, given.folder, recorder, cued, given.seed, given.crowd, given.scale)
