"""Fault injection on one machine. Each fault is a context manager that undoes it on exit."""

import contextlib
import itertools
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from promises.record import Recorder
from promises.users.command import PATIENCE, command, has_reached
from support import start, wait_until
from support.faults.network import Machine, Network
from support.watch import files, is_cached_chunk

NODE_OPTIONS = ("--threads=1", "--memory=96MiB", "--scratch-budget=32MiB")
# The sources have only just been written, and are replaced by renaming.
LOCAL_CACHE = ("--local-cache=8MiB", "--settle-time=0s")
LINK_MBIT_S = 300
PORT = 7000
# How long a fault lasts: from well below the failure detector's timeout to well above it.
LASTS_S = (2, 8)
BETWEEN_LOSSES_S = 0.4


@dataclass(eq=False)
class Host:
    machine: Machine
    scratch: Path
    node: subprocess.Popen | None = None


class Testbed(contextlib.AbstractContextManager):
    """A cluster with one node on each simulated machine, each with a disk of its own."""

    def __init__(
        self, home: Path, cluster: str, network: Network, local_cache=False, link_mbit_s=LINK_MBIT_S
    ):
        self.link_mbit_s = link_mbit_s
        self._cache_options = LOCAL_CACHE if local_cache else ()
        self.cluster = cluster
        self.network = network
        self.hosts: list[Host] = []
        self._home = home
        self._starts = itertools.count()

    def add(self) -> Host:
        host = Host(self.network.add(self.link_mbit_s), self._home / f"scratch{len(self.hosts)}")
        self.hosts.append(host)
        self.boot(host)
        return host

    def boot(self, host: Host):
        host.scratch.mkdir(exist_ok=True)
        where = (f"--scratch={host.scratch}", f"--listen={host.machine.address}:{PORT}")
        with (self._home / f"node{next(self._starts)}-{host.machine.address}.log").open("w") as log:
            words = ("node", self.cluster, *NODE_OPTIONS, *self._cache_options, *where)
            host.node = start(*words, wrapper=host.machine.wrapper, stdout=log, stderr=log)

    def stop(self, hosts, how=signal.SIGKILL):
        for host in hosts:
            host.node.send_signal(how)
        for host in hosts:
            host.node.wait(timeout=120)
            host.node.stdin.close()

    def is_whole(self) -> bool:
        nodes = command("status", self.cluster)["report"].get("nodes", ())
        return sorted(it["pid"] for it in nodes) == sorted(host.node.pid for host in self.hosts)

    def others(self, victims) -> list[Machine]:
        return [host.machine for host in self.hosts if host not in victims]

    def __exit__(self, *_):
        self.stop(self.hosts)


def machines(hosts) -> list[Machine]:
    return [host.machine for host in hosts]


def damage_local_cache(host: Host):
    """Of the chunks that a node has cached, loses some, cuts some short and corrupts some."""
    for number, path in enumerate(filter(is_cached_chunk, sorted(files(host.scratch)))):
        match number % 8:
            case 0:
                path.unlink()
            case 1:
                path.write_bytes(path.read_bytes()[:-1])
            case 2:
                data = path.read_bytes()
                path.write_bytes(data[:100] + bytes(it ^ 1 for it in data[100:101]) + data[101:])


def killed(testbed: Testbed, victims, how=signal.SIGKILL):
    testbed.stop(victims, how)
    for host in victims:
        damage_local_cache(host)
    yield
    for host in victims:
        testbed.boot(host)


def terminated(testbed: Testbed, victims):
    yield from killed(testbed, victims, signal.SIGTERM)


def killed_with_its_disk(testbed: Testbed, victims, how=signal.SIGKILL):
    for _ in killed(testbed, victims, how):
        for host in victims:
            shutil.rmtree(host.scratch)
        yield


def restarted_from_checkpoints(testbed: Testbed, victims):
    yield from killed_with_its_disk(testbed, victims, signal.SIGTERM)


def killed_during_each_others_repair(testbed: Testbed, victims):
    for host in victims:
        testbed.stop([host])
        time.sleep(BETWEEN_LOSSES_S)
    yield
    for host in victims:
        testbed.boot(host)


def restarted_in_turn(testbed: Testbed, victims):
    for host, how in zip(victims, itertools.cycle((signal.SIGKILL, signal.SIGTERM))):
        testbed.stop([host], how)
        testbed.boot(host)
        time.sleep(BETWEEN_LOSSES_S)
    yield


def drained(testbed: Testbed, victims):
    wait_until(testbed.is_whole, "the coordinator to know every node")
    for host in victims:
        outcome = command("drain", testbed.cluster, f"{host.machine.address}:{PORT}", PATIENCE)
        if outcome["status"] or host.node.wait(timeout=120):
            raise RuntimeError(f"a drained node has exit status {host.node.poll()}: {outcome}")
        host.node.stdin.close()
    yield
    for host in victims:
        testbed.boot(host)


def paused(testbed: Testbed, victims):
    for host in victims:
        host.node.send_signal(signal.SIGSTOP)
    yield
    for host in victims:
        host.node.send_signal(signal.SIGCONT)


def cut_from_the_nodes(testbed: Testbed, victims):
    testbed.network.cut(machines(victims), testbed.others(victims))
    yield
    testbed.network.heal()


def cut_from_everything(testbed: Testbed, victims):
    testbed.network.cut(machines(victims), [*testbed.others(victims), testbed.network.hub])
    yield
    testbed.network.heal()


def outgoing_dropped(testbed: Testbed, victims):
    testbed.network.drop(machines(victims), testbed.others(victims))
    yield
    testbed.network.heal()


def incoming_dropped(testbed: Testbed, victims):
    testbed.network.drop(testbed.others(victims), machines(victims))
    yield
    testbed.network.heal()


def slowed(testbed: Testbed, victims):
    for host in victims:
        testbed.network.limit(host.machine, testbed.link_mbit_s // 30)
    yield
    for host in victims:
        testbed.network.limit(host.machine, testbed.link_mbit_s)


def joined_by_another(testbed: Testbed, _):
    testbed.add()
    yield


ANYONE = ("the coordinator", "a node", "a third")
ALL_FAULTS = (
    (killed, ["the coordinator"]),
    (killed, ["a third"]),
    (killed, ["all"]),
    (paused, ["the coordinator"]),
    (paused, ["a node", "a third"]),
    (terminated, ANYONE),
    (killed_with_its_disk, ANYONE),
    (cut_from_the_nodes, ANYONE),
    (cut_from_everything, ANYONE),
    (outgoing_dropped, ANYONE),
    (incoming_dropped, ANYONE),
    (slowed, ANYONE),
    (joined_by_another, ["a node"]),
)
# Faults for the readers' logs, checkpoints and hand-over. `make test` injects none of these here.
RECOVERY_FAULTS = (
    (killed_with_its_disk, ["half"]),
    (killed_during_each_others_repair, ["a third", "half"]),
    (restarted_in_turn, ["half", "all"]),
    (restarted_from_checkpoints, ["all"]),
    (restarted_from_checkpoints, ["the coordinator", "half"]),
    (drained, ANYONE),
)


def busy_status(cluster: str) -> dict | None:
    """The cluster's status, if some job is under way and far from done."""
    status = command("status", cluster)["report"]
    running = [job for job in status.get("jobs", ()) if job["state"] == "running"]
    status["jobs"] = [job for job in running if has_reached(job, 0) and not has_reached(job, 0.7)]
    return status if status["jobs"] else None


def await_a_job(cluster: str, is_over: Callable[[], bool]) -> dict | None:
    """The status once a job is under way, or None once no more faults are wanted."""
    status = wait_until(lambda: is_over() or busy_status(cluster), "a job to be under way", 300)
    return status if isinstance(status, dict) else None


def choose(testbed: Testbed, target: str, status: dict, rng: random.Random) -> list[Host]:
    hosts = rng.sample(testbed.hosts, len(testbed.hosts))
    if target == "the coordinator":
        pids = [node["pid"] for node in status["nodes"] if node["id"] == status["coordinator"]]
        hosts.sort(key=lambda host: host.node.pid not in pids)
    return hosts[: len(hosts) // {"all": 1, "half": 2, "a third": 3}.get(target, len(hosts))]


def inject_faults(
    testbed: Testbed,
    record: Recorder,
    seed: int,
    rounds: int,
    is_enough: Callable[[], bool],
    faults=ALL_FAULTS,
):
    """Injects every fault once in each round, and then more faults until `is_enough`.

    Each is injected as soon as a job is seen running.
    """
    rng = random.Random(seed)
    rounds_of_faults = (rng.sample(faults, len(faults)) for _ in itertools.count())
    for injected, (fault, targets) in enumerate(itertools.chain.from_iterable(rounds_of_faults)):
        is_over = is_enough if injected >= rounds * len(faults) else lambda: False
        if (status := await_a_job(testbed.cluster, is_over)) is None:
            return
        target, lasts_s = rng.choice(targets), rng.uniform(*LASTS_S)
        victims = choose(testbed, target, status, rng)
        for _ in fault(testbed, victims):
            addresses = [host.machine.address for host in victims]
            record("fault", fault=fault.__name__, target=target, victims=addresses, lasts_s=lasts_s)
            time.sleep(lasts_s)
        if ended := [host for host in testbed.hosts if host.node.poll() is not None]:
            raise RuntimeError(f"a node ended by itself: {ended}")
