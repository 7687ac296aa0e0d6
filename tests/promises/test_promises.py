"""Every promise, under load and every fault, on both kinds of store. PROMISES_SEED varies it."""

import os
import pickle
import subprocess
import sys

import pytest

from promises import checker
from promises.checks.figures import figures
from promises.checks.forgeries import FORGERIES
from promises.observers.sampler import Node
from promises.record import Record
from support import ROOT
from support.faults.network import NEEDS, can_make_networks


@pytest.mark.long
@pytest.mark.skipif(not can_make_networks(), reason=NEEDS)
@pytest.mark.parametrize(
    ("seed", "store"),
    [(1, ()), (2, ("--s3",)), (3, ("--local-cache",)), (4, ("--precompute",))],
    ids=["files", "s3", "local-cache", "precompute"],
)
def test_promises_hold_and_forgeries_are_caught(tmp_path, seed, store):
    seed = os.environ.get("PROMISES_SEED", seed)
    # Run it in a process of its own, because it moves into another network namespace.
    command = [sys.executable, "-m", "promises.local", tmp_path, f"--seed={seed}", *store]
    subprocess.run(command, cwd=ROOT / "tests", check=True)
    record = Record.load(tmp_path / "record")
    print(f"seed {seed}, record and logs in {tmp_path}: {figures(record)}")

    verdicts = checker.check(record)
    assert {name: broken[:5] for name, (_, broken) in verdicts.items() if broken} == {}
    assert (figures(record)["local cache hits"] > 0) == ("--local-cache" in store)
    assert (figures(record)["years from statistics"] > 0) == ("--precompute" in store)

    original = pickle.dumps(record)  # Loading this is much faster than a deep copy.
    for forge, promise in FORGERIES:
        forged = pickle.loads(original)
        forge(forged)
        assert not all(held for held, _ in promise(forged)), f"{forge.__name__} went unnoticed"


def test_the_sampler_counts_a_child():
    node = Node(os.getpid(), ["--memory=1GiB", "--scratch-budget=1GiB", "--scratch=unused"])
    hoard = "held = b'x' * 2**26; print(flush=True); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", hoard], **pipes) as child:
        child.stdout.readline()
        node.sample_children()
        child.communicate(b"\n")

    assert node.facts["peak_with_children_bytes"] > node.facts["peak_of_children_bytes"] > 2**26


def test_each_promise_has_a_forgery():
    assert {promise for _, promise in FORGERIES} == set(checker.PROMISES.values())


def test_an_empty_record_shows_no_promise():
    assert all(broken for _, broken in checker.check(Record([])).values())
