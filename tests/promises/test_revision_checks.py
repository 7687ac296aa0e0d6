"""The checks of results that change, on small records that keep or break each promise."""

import pytest

from promises.record import Record
from promises.revisions import checks


def result(*values: str) -> dict:
    return {"digests": {"t2m": "".join(values)}, "corners": dict(enumerate(values))}


OLD, NEW, MIXED, TORN = result("1", "2"), result("3", "4"), result("3", "2"), result("3", "0")


def look(found: dict, occasion="poll", kind="look") -> dict:
    facts = {"opened": bool(found["digests"]), "error": None, "steady": True}
    return {"kind": kind, "occasion": occasion, **facts, **found}


def attempt(outcome: str, error=None) -> dict:
    return {"kind": "attempt", "outcome": outcome, "error": error}


def finished(restored: int) -> dict:
    events = dict.fromkeys(checks.RECOVERY_EVENTS, 1) | {"shard_restored": restored}
    return {"kind": "finished", "s3": True, "exit_codes": [0], "events": events}


def holds(check, how: str, dest: str, events: list[dict]) -> bool:
    change = {"kind": "change", "request": "mean"}
    history = [
        change | {"change": 0, "how": "create", "expected": OLD},
        change | {"how": how, "expected": NEW},
        *events,
    ]
    stamped = ({"at": at, "dest": dest, "change": 1} | event for at, event in enumerate(history))
    cases = [held for held, _ in check(Record(stamped))]
    assert cases
    return all(cases)


REPEAT, VERIFIED = attempt("raised", "appending would repeat the label"), {"kind": "verify"}
# For each check: the kind of change, a history that keeps the promise, and one that breaks it.
HISTORIES = {
    checks.a_change_gives_a_fresh_runs_values: ("update", [look(NEW, "done")], [look(OLD, "done")]),
    checks.the_same_call_finishes: ("append", [attempt("killed"), REPEAT], [REPEAT]),
    checks.a_new_result_is_absent_or_final: ("create", [look(result("3", "nan"))], [look(TORN)]),
    checks.each_value_is_old_or_new: ("update", [look(OLD), look(NEW)], [look(MIXED)]),
    checks.an_append_is_whole_or_absent: ("append", [look(OLD), look(NEW)], [look(MIXED)]),
    checks.an_overwrite_leaves_a_whole_result_or_none: (
        "overwrite",
        [look(checks.NOTHING), finished(1)],
        [look(MIXED), finished(1)],
    ),
    checks.a_repository_shows_whole_results: (
        "update",
        [look(OLD), look(NEW)],
        [look(NEW), look(OLD)],
    ),
    checks.the_last_result_stays: (
        "update",
        [VERIFIED, look(NEW, kind="last_look")],
        [VERIFIED, look(OLD, kind="last_look")],
    ),
    checks.the_faults_reached_recovery: ("update", [finished(1)], [finished(0)]),
}


@pytest.mark.parametrize("check", checks.PROMISES.values())
def test_a_check_tells_a_kept_promise_from_a_broken_one(check):
    how, kept, broken = HISTORIES[check]
    dest = "out.icechunk" if check is checks.a_repository_shows_whole_results else "out.zarr"
    assert holds(check, how, dest, kept)
    assert not holds(check, how, dest, broken)


@pytest.mark.parametrize("has_marker", [False, True])
def test_only_a_marker_excuses_a_failed_read_of_an_update(has_marker):
    failed = look(checks.NOTHING) | {"error": "no zstd frame", "has_marker": has_marker}
    assert holds(checks.each_value_is_old_or_new, "update", "out.zarr", [failed]) == has_marker
