"""A pytest plugin that records how long each test takes, and starts the longest tests first."""

import contextlib
import functools
import os
import time
from pathlib import Path

import pytest

from support.watch import children

# Written by `make slow-tests`. A test that is not listed only starts later.
SLOW_TESTS = Path(__file__).parents[1] / "slow.tsv"
# Shorter tests stay beside the others of their file, whose fixtures they share.
MIN_STARTED_FIRST_S = 60
# What the mark `long` stands for, until the test has been recorded.
LONG_S = 60


def pytest_addoption(parser):
    parser.addoption("--times", type=Path, help="write each test's seconds to this file")
    parser.addoption(
        "--quick-in",
        action="append",
        default=[],
        metavar="FILE",
        help="of the tests in this file, run only those that are not known to be slow",
    )


def pytest_configure(config):
    if (times := config.getoption("--times")) and not hasattr(config, "workerinput"):
        times.parent.mkdir(parents=True, exist_ok=True)
        times.write_text("")


def processor_s(pid: int) -> float:
    """The processor time of a process and its descendants, living or waited for."""
    with contextlib.suppress(OSError):  # The process has just ended.
        # proc_pid_stat(5), fields 14 to 17.
        ticks = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[11:15]
        own_s = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
        return own_s + sum(map(processor_s, children(pid)))
    return 0


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    """Appends the wall time, the processor time and the name. Fixtures count too."""
    if not (times := item.config.getoption("--times")):
        return (yield)
    began, used_s = time.monotonic(), processor_s(os.getpid())
    result = yield
    wall_s, used_s = time.monotonic() - began, processor_s(os.getpid()) - used_s
    with times.open("a") as file:
        file.write(f"{wall_s:.2f}\t{used_s:.2f}\t{item.nodeid}\n")
    return result


@functools.cache
def recorded_s() -> dict[str, int]:
    rows = (line.split("\t") for line in SLOW_TESTS.read_text().splitlines())
    return {name: int(seconds) for seconds, name in rows}


def expected_s(item: pytest.Item) -> int:
    """The recorded seconds of a slow test, and 0 for any other."""
    unrecorded_s = LONG_S if item.get_closest_marker("long") else 0
    return recorded_s().get(item.nodeid, unrecorded_s)


def longest_first(items: list[pytest.Item], workers: int) -> list[pytest.Item]:
    """Puts long tests at the head of each worker's share, so that none of them starts last.

    xdist's `worksteal` cuts the list into equal shares, and an idle worker steals from the end of
    another's. Each long test goes to the worker with the fewest seconds so far.
    """
    long = [item for item in items if expected_s(item) >= MIN_STARTED_FIRST_S]
    short = [item for item in items if expected_s(item) < MIN_STARTED_FIRST_S]
    heads = [[] for _ in range(workers)]
    for item in sorted(long, key=expected_s, reverse=True):
        min(heads, key=lambda head: sum(map(expected_s, head))).append(item)
    ordered = []
    for worker, head in enumerate(heads):
        room = max(0, (len(items) - len(ordered)) // (workers - worker) - len(head))
        ordered += head + short[:room]
        short = short[room:]
    return ordered + short


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    quick_files = {Path(file).absolute() for file in config.getoption("--quick-in")}
    slow = [item for item in items if item.path in quick_files and expected_s(item)]
    config.hook.pytest_deselected(items=slow)
    items[:] = [item for item in items if item not in slow]
    if workers := int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 0)):
        items[:] = longest_first(items, workers)
