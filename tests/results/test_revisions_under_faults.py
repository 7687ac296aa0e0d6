"""A short run of the recorded check of results that change."""

import subprocess
import sys

import pytest

from promises import checker
from promises.record import Record
from promises.revisions import checks
from support import ROOT
from support.faults.network import NEEDS, can_make_networks


@pytest.mark.long
@pytest.mark.skipif(not can_make_networks(), reason=NEEDS)
def test_updates_edits_and_overwrites_keep_their_promises_while_nodes_fail(tmp_path):
    command = [sys.executable, "-m", "promises.revisions", tmp_path, "--seed=1", "--minutes=0"]
    subprocess.run(command, cwd=ROOT / "tests")
    record = Record.load(tmp_path / "record")
    assert [set(end["exit_codes"]) for end in record.all("finished")] == [{0}]
    assert {change["how"] for change in record.all("change")} == set(checks.KINDS_OF_CHANGE)
    assert record.all("fault")
    assert record.all("attempt", outcome="killed")

    promises = checks.PROMISES | checks.BUDGETS
    # Only a long run is sure to meet every kind of recovery.
    del promises["the_faults_reached_recovery"]
    verdicts = checker.check(record, promises)
    assert {name: broken[:5] for name, (_, broken) in verdicts.items() if broken} == {}
