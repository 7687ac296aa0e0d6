"""Keeps a cluster busy with several clients, and watches their results, until SIGTERM.

It checks nothing, and its only fault is damage to the cache. Every user story runs to its end at
least once. By default four users submit without pause. With `--crowd`, forty users come in bursts,
and mostly want the same few years. A few more users change the sources of running jobs, and a few
try edge cases.
"""

import argparse
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from promises.observers.monitor import poll_metrics, poll_status, query_final_statuses
from promises.observers.reader_pool import PROCESSES, ReaderPool
from promises.record import Recorder
from promises.users.admin import Admin, damage_the_cache
from promises.users.client import MISSED, STORIES, Client
from promises.users.command import enable_ctrl_c
from promises.users.edge_cases import EDGE_CASE_STORIES, EdgeCaseUser
from promises.users.source_editor import SOURCE_EDITOR_STORIES, SourceEditor
from promises.users.workload import Workload, record_reference

# The wait before the last look at DEST, in which resumed nodes could do damage and all nodes delete
# their spill.
SETTLE_S = 10
FEW, CROWD = 4, 40
SPECIAL_USERS, SPECIAL_USERS_IN_A_CROWD = 2, 6
BURST_EVERY_S = 15


@dataclass
class UserRole:
    client: Client
    first_stories: tuple
    later_stories: tuple
    played_first: threading.Event = field(default_factory=threading.Event)


@dataclass
class Signals:
    """Signals between the driver and the fault injector.

    Some stories must catch a job before it ends, which needs a busy cluster. So the other users
    and the faults go on until all stories have been `played`.
    """

    played: threading.Event = field(default_factory=threading.Event)
    stop: threading.Event = field(default_factory=threading.Event)


def play(role: UserRole, crowd: bool, signals: Signals):
    client = role.client
    try:
        for story in role.first_stories:
            while story(client) == MISSED:
                print(f"No job was caught, so once more: {story}", flush=True)
    finally:
        role.played_first.set()
    while True:
        # Three in four wait for the next burst, and the others keep the nodes busy until then.
        rests = crowd and client.random.random() < 0.75
        if (
            signals.stop.wait(-time.time() % BURST_EVERY_S if rests else 0)
            and signals.played.is_set()
        ):
            return
        client.random.choice(role.later_stories)(client)


def announce(played: threading.Event, awaited: list[threading.Event]):
    for event in awaited:
        event.wait()
    played.set()


def poll_results(clients: list[Client], done: threading.Event):
    """Looks repeatedly at every client's current DEST, and at one of its earlier ones."""
    for turn in itertools.count():
        for dests in filter(None, (client.dests for client in clients)):
            dests[-1].reader.look()
            dests[turn % len(dests)].reader.look()
        if done.wait(0.05):
            return


def look_a_last_time(clients: list[Client], readers: ReaderPool):
    """Looks at every DEST with a new reader. Of a wiped DEST only the later result is left."""
    left = {dest.url: dest.name for client in clients for dest in client.dests}
    with ThreadPoolExecutor(2 * PROCESSES) as pool:
        list(pool.map(lambda url: readers.new(url, left[url]).look("last"), left))


def create_users(seed: int, crowd: bool, *world) -> list[UserRole]:
    count = CROWD if crowd else FEW
    users = [Client(f"user{n}", seed, *world) for n in range(count)]
    for n, user in enumerate(users):
        user.colleague = users[n - 1]
    stories = STORIES + (Client.asks_for_popular_years,) * (len(STORIES) if crowd else 0)
    roles = [UserRole(user, STORIES[n::count], stories) for n, user in enumerate(users)]
    count = SPECIAL_USERS_IN_A_CROWD if crowd else SPECIAL_USERS
    for kind, theirs in ((SourceEditor, SOURCE_EDITOR_STORIES), (EdgeCaseUser, EDGE_CASE_STORIES)):
        for n in range(count):
            user = kind(f"{kind.__name__.lower()}{n}", seed, *world)
            roles.append(UserRole(user, theirs[n::count], theirs))
    return roles


def run_users(
    roles: list[UserRole], cluster: str, record: Recorder, signals: Signals, seed: int, crowd: bool
):
    done, cache_damaged = threading.Event(), threading.Event()
    awaited = [cache_damaged, *(role.played_first for role in roles)]
    with ThreadPoolExecutor(len(roles) + 5) as pool:
        watchers = [
            pool.submit(announce, signals.played, awaited),
            pool.submit(poll_results, [role.client for role in roles], done),
            pool.submit(poll_status, cluster, record, done),
            pool.submit(poll_metrics, cluster, record, done),
            pool.submit(damage_the_cache, cluster, record, seed, done, cache_damaged),
        ]
        watchers[-1].add_done_callback(lambda _: cache_damaged.set())
        try:
            list(pool.map(lambda role: play(role, crowd, signals), roles))
            time.sleep(SETTLE_S)
        finally:
            signals.stop.set()
            done.set()
    for watcher in watchers:
        watcher.result()


def drive(
    cluster: str,
    folder: str,
    record: Recorder,
    signals: Signals,
    seed: int,
    crowd: bool,
    scale=1,
    precomputes=False,
):
    workload = Workload(f"{folder}/data", scale, crowd)
    with ThreadPoolExecutor(3) as pool:
        references = pool.map(record_reference, workload, itertools.repeat(record))
        with ReaderPool(record) as readers:
            list(references)
            admin = Admin(cluster, folder, precomputes)
            for source in sorted({work.source for work in workload}):
                admin.declare(source)
            roles = create_users(seed, crowd, admin, workload, readers, record)
            run_users(roles, cluster, record, signals, seed, crowd)
            look_a_last_time([role.client for role in roles], readers)
    query_final_statuses(cluster, record)
    record("finished", seed=seed)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster")
    parser.add_argument("folder", help="an empty folder or s3:// URL that all nodes reach")
    parser.add_argument("record", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--crowd", action="store_true", help="forty users, and not four")
    parser.add_argument("--scale", type=int, default=1, help="how many times wider the grids are")
    parser.add_argument("--precompute", action="store_true", help="declare every source")
    given = parser.parse_args()
    enable_ctrl_c()
    signals = Signals()
    signal.signal(signal.SIGTERM, lambda *_: signals.stop.set())
    recorder = Recorder(given.record, "driver")
    drive(
        given.cluster,
        given.folder,
        recorder,
        signals,
        given.seed,
        given.crowd,
        given.scale,
        given.precompute,
    )
