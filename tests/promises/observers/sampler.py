"""Records the memory and scratch of this machine's nodes, as the kernel counts them, until SIGTERM.

A node must be started with `--memory=`, `--scratch-budget=` and a `--scratch=` of its own.
"""

import argparse
import collections
import contextlib
import signal
import socket
import threading
import time
from pathlib import Path

from promises.record import Recorder
from support.watch import children, folder_bytes, is_cached_chunk, is_in_local_cache, resident_bytes

UNITS = {"MiB": 2**20, "GiB": 2**30}
SAMPLE_EVERY_S = 0.05
RECORD_EVERY_S = 0.5


class Node:
    def __init__(self, pid: int, words: list[str]):
        options = dict(
            word.split("=", 1) for word in words if word.startswith("--") and "=" in word
        )
        self._pid, self._started = pid, start_time(pid)
        self._scratch = Path(options["--scratch"])
        self.facts = {
            "node": f"{socket.gethostname()}/{pid}",
            "memory_budget_bytes": size_bytes(options["--memory"]),
            "scratch_budget_bytes": size_bytes(options["--scratch-budget"]),
            "peak_memory_bytes": 0,
            "peak_with_children_bytes": 0,
            "peak_of_children_bytes": 0,
            "peak_scratch_bytes": 0,
            "local_cache_budget_bytes": size_bytes(options.get("--local-cache", "0MiB")),
            "peak_local_cache_bytes": 0,
        }

    def sample(self):
        with contextlib.suppress(OSError):  # The node has just died, so its last sample stays.
            taken = folder_bytes(self._scratch, [self._pid], self._is_spill)
            peak_memory_bytes = resident_bytes(self._pid, "VmHWM")
            self._check_alive()
            self.facts |= {"scratch_bytes": taken, "peak_memory_bytes": peak_memory_bytes}
            self._raise("peak_scratch_bytes", taken)

    def _check_alive(self):
        """On a busy machine, another process may get a dead node's id before the next sample."""
        if start_time(self._pid) != self._started:
            raise ProcessLookupError(self._pid)

    def sample_local_cache(self):
        self._raise("peak_local_cache_bytes", folder_bytes(self._scratch, (), is_cached_chunk))

    def _is_spill(self, path: Path) -> bool:
        return not (self.facts["local_cache_budget_bytes"] and is_in_local_cache(path))

    def sample_children(self):
        """Uses the smaller of two samples: one could count memory twice as it moves to a child."""
        with contextlib.suppress(OSError):
            first, second = self._family(), self._family()
            self._check_alive()
            taken = {pid: min(size, second.get(pid, 0)) for pid, size in first.items()}
            self._raise("peak_with_children_bytes", sum(taken.values()))
            self._raise("peak_of_children_bytes", sum(taken.values()) - taken[self._pid])

    def _family(self) -> dict[int, int]:
        """The memory of a node and of each child, without the file pages that they share."""
        sizes = {self._pid: resident_bytes(self._pid)}
        for child in children(self._pid):
            with contextlib.suppress(OSError):  # The process has just ended.
                if command_line(child)[1:2] != ["node"]:
                    sizes[child] = resident_bytes(child, "RssAnon")
        return sizes

    def _raise(self, peak: str, value: int):
        self.facts[peak] = max(value, self.facts[peak])


def command_line(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/cmdline").read_text(errors="replace").split("\0")


def start_time(pid: int) -> bytes:
    """When a process began, in clock ticks since the machine did (proc_pid_stat(5), field 22)."""
    return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[19]


def size_bytes(text: str) -> int:
    return int(text[:-3]) * UNITS[text[-3:]]


def count_children() -> collections.Counter[int]:
    parents = collections.Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):  # The process has just ended.
            after_its_name = (process / "stat").read_bytes().rpartition(b")")[2]
            parents[int(after_its_name.split()[1])] += 1
    return parents


def find_nodes(cluster: str, known: dict[int, Node]) -> dict[int, Node]:
    nodes = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            # Reading a command line waits for that process's lock on its memory map, which a
            # starved process can hold for seconds. Reading its name does not (journal 4561).
            if (process / "comm").read_bytes() != b"gridshift\n":
                continue
            words = command_line(pid := int(process.name))
            if words[1:3] == ["node", cluster]:
                nodes[pid] = known.get(pid) or Node(pid, words)
    return nodes


def sample(cluster: str, record: Recorder, stop: threading.Event):
    nodes = {}
    last = False
    while not last:
        last = stop.is_set()
        nodes = find_nodes(cluster, nodes)
        for _ in range(round(RECORD_EVERY_S / SAMPLE_EVERY_S)):
            for node in nodes.values():
                node.sample()
                node.sample_children()
            time.sleep(SAMPLE_EVERY_S)
        child_counts = count_children() if last else {}
        for pid, node in nodes.items():
            node.sample_local_cache()
            record("node", last=last, children=child_counts.get(pid), **node.facts)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster")
    parser.add_argument("record", type=Path)
    arguments = parser.parse_args()
    terminated = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: terminated.set())
    sample(arguments.cluster, Recorder(arguments.record, "sampler"), terminated)
