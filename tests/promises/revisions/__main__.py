"""Records users who change their results while nodes fail, and checks the record."""

import argparse
import multiprocessing
import os
import random
import threading
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import icechunk

from promises import checker, faults
from promises.driver import SETTLE_S
from promises.local import NODES, running_testbed
from promises.observers.sampler import sample
from promises.record import Record, Recorder
from promises.revisions.checks import BUDGETS, PROMISES, RECOVERY_EVENTS, figures
from promises.revisions.reader import look
from promises.revisions.user import LONG_STORIES, SPILLING_STORIES, STORIES, User, World, play
from support.events import log_filter, read_events

PROCESSES = multiprocessing.get_context("spawn")
# With this, even these small jobs get a gang of all nodes.
WIDE_GANGS = "member_input_bytes=1MiB,narrow_gang_width=64"
AWAIT_PUBLISHING_S = 15
# Slow links make jobs last, without using the cores.
LINK_MBIT_S = 30


def all_faults(world: World) -> tuple:
    def killed_while_publishing(testbed, victims):
        world.publishing.clear()
        world.publishing.wait(AWAIT_PUBLISHING_S)
        yield from faults.killed(testbed, victims)

    def paused_while_publishing(testbed, victims):
        world.publishing.clear()
        world.publishing.wait(AWAIT_PUBLISHING_S)
        yield from faults.paused(testbed, victims)

    aimed = (
        (killed_while_publishing, ["the coordinator", "all"]),
        (paused_while_publishing, ["the coordinator"]),
    )
    return faults.ALL_FAULTS + 2 * (faults.RECOVERY_FAULTS + aimed)


def start_users(world: World, seed: int, only: str | None, is_short: bool) -> list:
    """Starts one user at each story, one who runs long jobs, and one whose jobs spill."""
    stories = random.Random(seed).sample(STORIES, len(STORIES))
    stories = [(getattr(User, only) if only else story, suffix) for story, suffix in stories]
    parts = [stories[n:] + stories[:n] for n in range(len(stories))]
    parts += [LONG_STORIES, SPILLING_STORIES]
    users = [
        PROCESSES.Process(target=play, args=(f"user{n}", seed, world, part, is_short))
        for n, part in enumerate(parts)
    ]
    for user in users:
        user.start()
    return users


def make_record(home: Path, seed: int, minutes: float, s3: bool, nodes: int, only: str | None):
    record, over = Recorder(home / "record", "local"), threading.Event()
    os.environ["GRIDSHIFT_LOG"] = ",".join(
        ["info", *map(log_filter, (*RECOVERY_EVENTS, "leader_started"))]
    )
    os.environ["TMPDIR"] = str(home)  # Killed calls leave their temporary folders.
    if nodes > NODES:
        os.environ["GRIDSHIFT_TUNING"] = WIDE_GANGS
    running = running_testbed(home, nodes, s3, link_mbit_s=LINK_MBIT_S)
    with running as (testbed, *store), ThreadPoolExecutor() as pool:
        world = World(home, testbed.cluster, *store, PROCESSES.Event(), PROCESSES.Event())
        sampler = pool.submit(sample, testbed.cluster, record, over)
        users, until = start_users(world, seed, only, not minutes), time.time() + 60 * minutes

        def is_over() -> bool:
            return time.time() > until if minutes else not any(user.is_alive() for user in users)

        try:
            faults.inject_faults(testbed, record, seed, 0, is_over, all_faults(world))
        finally:
            world.stop.set()
            for user in users:
                user.join()
            time.sleep(SETTLE_S)
            over.set()
        sampler.result()
    for dest in {change["dest"] for change in Record.load(record.folder).all("change")}:
        record("last_look", dest=dest, **look(world.store_folder / dest))
    logs = list(home.glob("node*.log"))
    events = {kind: sum(len(read_events(log, kind)) for log in logs) for kind in RECOVERY_EVENTS}
    gangs = [event["members"] for log in logs for event in read_events(log, "leader_started")]
    exit_codes = [user.exitcode for user in users]
    record("finished", s3=s3, events=events, widest_gang=max(gangs), exit_codes=exit_codes)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("home", type=Path, help="a folder; the record goes in HOME/record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=5, help="0: one story for each user")
    parser.add_argument("--s3", action="store_true", help="keep CLUSTER and DEST on S3")
    parser.add_argument("--nodes", type=int, default=NODES, help="more also makes gangs wider")
    parser.add_argument("--only", choices=["updates", "edits", "overwrites"], help="one story")
    given = parser.parse_args()
    warnings.simplefilter("ignore")
    icechunk.set_logs_filter("error")
    if not (given.home / "record").exists():
        make_record(
            given.home.absolute(), given.seed, given.minutes, given.s3, given.nodes, given.only
        )
    whole = Record.load(given.home / "record")
    verdicts = checker.check(whole, PROMISES | BUDGETS)
    if given.only:  # The checks of the other stories have no cases.
        verdicts = {name: (cases, broken) for name, (cases, broken) in verdicts.items() if cases}
    raise SystemExit(checker.report(verdicts, figures(whole)))
