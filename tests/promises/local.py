"""Records a run on one machine: nodes in network namespaces, clients, a sampler and faults."""

import argparse
import contextlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promises.driver import Signals, drive
from promises.faults import ALL_FAULTS, RECOVERY_FAULTS, Testbed, inject_faults
from promises.observers.sampler import sample
from promises.record import Recorder
from promises.users.command import enable_ctrl_c
from support import S3Server, wait_until
from support.faults.network import HUB_ADDRESS, Network

NODES = 6


@contextlib.contextmanager
def running_testbed(home: Path, nodes: int, s3: bool, **options):
    """Yields a started cluster, its store's location, and the folder with that store's files."""
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(Network())
        network.hub.enter()
        store = str(folder := home / "store")
        if s3:
            server = stack.enter_context(S3Server(home / "s3", HUB_ADDRESS))
            os.environ.update(server.env)
            store = server.bucket()
            folder = server.path(store)
        testbed = stack.enter_context(Testbed(home, f"{store}/cluster", network, **options))
        for _ in range(nodes):
            testbed.add()
        yield testbed, store, folder


def make_record(
    home: Path,
    seed: int,
    rounds: int,
    s3: bool,
    crowd: bool,
    local_cache: bool,
    precomputes=False,
    nodes=NODES,
    faults=ALL_FAULTS,
):
    record = Recorder(home / "record", "local")
    signals, clients_over = Signals(), threading.Event()
    with contextlib.ExitStack() as stack:
        testbed, store, _ = stack.enter_context(
            running_testbed(home, nodes, s3, local_cache=local_cache)
        )
        pool = stack.enter_context(ThreadPoolExecutor())
        sampler = pool.submit(sample, testbed.cluster, record, clients_over)
        results = f"{store}/results"
        driver = pool.submit(
            drive, testbed.cluster, results, record, signals, seed, crowd, precomputes=precomputes
        )
        driver.add_done_callback(lambda _: clients_over.set())
        try:
            inject_faults(
                testbed,
                record,
                seed,
                rounds,
                lambda: signals.played.is_set() or driver.done(),
                faults,
            )
            wait_until(testbed.is_whole, "every node to join again")
        finally:
            signals.stop.set()
            driver.result()
        sampler.result()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("home", type=Path, help="a new folder; the record goes in HOME/record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=1, help="of every fault, a minute or so each")
    parser.add_argument("--s3", action="store_true", help="keep CLUSTER and DEST on S3")
    parser.add_argument("--local-cache", action="store_true", help="give each node a local cache")
    parser.add_argument("--crowd", action="store_true", help="forty users, and not four")
    parser.add_argument("--precompute", action="store_true", help="declare every source")
    parser.add_argument("--nodes", type=int, default=NODES)
    parser.add_argument("--recovery", action="store_true", help="inject RECOVERY_FAULTS instead")
    given = parser.parse_args()
    enable_ctrl_c()
    make_record(
        given.home.absolute(),
        given.seed,
        given.rounds,
        given.s3,
        given.crowd,
        given.local_cache,
        given.precompute,
        given.nodes,
        RECOVERY_FAULTS if given.recovery else ALL_FAULTS,
    )
