"""The promises about results that change. Their numbers are those of PROMISES.md."""

import collections
from collections.abc import Iterator

from promises.checks import costs
from promises.checks.evidence import Cases, told, where
from promises.record import Record

NOTHING = {"digests": {}, "corners": {}}
KINDS_OF_CHANGE = ("create", "update", "append", "region", "add", "overwrite")
RECOVERY_EVENTS = ("blocks_replayed", "checkpoint_saved", "shard_restored")


def is_repository(event: dict) -> bool:
    return event["dest"].endswith(".icechunk")


def during(record: Record, change: dict, kind: str) -> list[dict]:
    return record.all(kind, dest=change["dest"], change=change["change"])


def looks(record: Record, *kinds: str) -> Iterator[tuple[dict, dict, dict, str]]:
    """Each look during such a change, with the old result, the new one, and words for a failure."""
    held = collections.defaultdict(lambda: NOTHING)
    for change in record.all("change"):
        old, held[change["dest"]] = held[change["dest"]], change["expected"]
        for look in during(record, change, "look") if change["how"] in kinds else ():
            found = f"{look['occasion']}, found {look['error'] or look['digests']}"
            words = f"{where(look)}: {change['how']} of {change['request']}, {found}"
            yield look, old, change["expected"], words


def is_one_of(look: dict, *results: dict) -> bool:
    is_unreadable = look["opened"] and look["error"]
    return not is_unreadable and any(look["digests"] == result["digests"] for result in results)


def a_change_gives_a_fresh_runs_values(record: Record) -> Cases:
    """4, 59, 63. Once the call has returned, DEST has exactly those, and `verify` passes."""
    for change in record.all("change"):
        if "like_xarray" in change["expected"]:
            yield change["expected"]["like_xarray"], f"{where(change)}: xarray has other values"
    for look, _, new, words in looks(record, *KINDS_OF_CHANGE):
        if look["occasion"] in ("returned", "done"):
            yield is_one_of(look, new), words
    for verify in record.all("verify"):
        yield verify["status"] == 0, told(verify)


def the_same_call_finishes(record: Record) -> Cases:
    """26, 44, 61, 65. No call fails or hangs, but for an append that a killed one had finished."""
    for change in record.all("change"):
        for number, attempt in enumerate(during(record, change, "attempt")):
            is_repeat = number > 0 and "would repeat" in (attempt["error"] or "")
            words = f"{where(attempt)}: {change['how']} {attempt['outcome']}, {attempt['error']}"
            yield attempt["outcome"] in ("returned", "killed") or is_repeat, words


def a_new_result_is_absent_or_final(record: Record) -> Cases:
    """1. Each value of an unfinished first result is missing or final."""
    for look, _, new, words in looks(record, "create"):
        values = look["corners"].items()
        yield all(value in ("nan", new["corners"].get(key)) for key, value in values), words


def each_value_is_old_or_new(record: Record) -> Cases:
    """60, 65. In plain Zarr a marker may stop a reader meanwhile. Nobody meets some of each."""
    for look, old, new, words in looks(record, "update", "region", "add"):
        if look["steady"] and not is_repository(look):
            found = look["corners"].items()
            is_whole = any(found <= result["corners"].items() for result in (old, new))
            yield look["has_marker"] if look["error"] else is_whole, words


def an_append_is_whole_or_absent(record: Record) -> Cases:
    """65. That holds for a reader of the consolidated metadata."""
    for look, old, new, words in looks(record, "append"):
        yield is_one_of(look, old, new), words


def an_overwrite_leaves_a_whole_result_or_none(record: Record) -> Cases:
    """44. Only in a bucket may there be none."""
    in_bucket = bool(record.all("finished", s3=True))
    for look, old, new, words in looks(record, "overwrite"):
        if look["steady"]:
            yield is_one_of(look, old, new) or (in_bucket and not look["opened"]), words


def a_repository_shows_whole_results(record: Record) -> Cases:
    """67. Every read of Icechunk gives the old result or the new one, and never goes back."""
    committed = set()
    for look, old, new, words in looks(record, *KINDS_OF_CHANGE):
        if is_repository(look):
            if is_one_of(look, new):
                committed.add(look["change"])
            yield is_one_of(look, new if look["change"] in committed else old), words


def the_last_result_stays(record: Record) -> Cases:
    """5, 6. No node that wakes late, and no job of a killed call, changes a result afterwards."""
    for look in record.all("last_look"):
        change = record.all("change", dest=look["dest"])[-1]
        if during(record, change, "verify"):
            yield is_one_of(look, change["expected"]), f"{where(look)}: {look['error']}"


def the_faults_reached_recovery(record: Record) -> Cases:
    """Nodes replayed blocks and restored checkpoints, and every user played to the end."""
    for finished in record.all("finished"):
        yield not any(finished["exit_codes"]), f"users ended with {finished['exit_codes']}"
        for kind in RECOVERY_EVENTS:
            yield finished["events"][kind] > 0, f"no node logged {kind}"


PROMISES = {
    check.__name__: check
    for check in (
        a_change_gives_a_fresh_runs_values,
        the_same_call_finishes,
        a_new_result_is_absent_or_final,
        each_value_is_old_or_new,
        an_append_is_whole_or_absent,
        an_overwrite_leaves_a_whole_result_or_none,
        a_repository_shows_whole_results,
        the_last_result_stays,
        the_faults_reached_recovery,
    )
}
BUDGETS = {
    check.__name__: check
    for check in (
        costs.memory_stays_within_its_budget,
        costs.children_count_against_the_budget,
        costs.scratch_stays_within_its_budget,
        costs.spill_is_freed,
    )
}


def figures(record: Record) -> dict:
    def tally(names) -> dict:
        return dict(sorted(collections.Counter(names).items()))

    changes = record.all("change")
    killed_midway = (
        change["how"]
        for change in changes
        for attempt in during(record, change, "attempt")
        if attempt["outcome"] == "killed" and attempt["had_changed"]
    )
    half_done = (
        how
        for how in KINDS_OF_CHANGE
        for look, old, new, _ in looks(record, how)
        if look["steady"] and not is_one_of(look, old, new)
    )
    return {
        "changes": tally(change["how"] for change in changes),
        "of those, in repositories": sum(map(is_repository, changes)),
        "calls": tally(attempt["outcome"] for attempt in record.all("attempt")),
        "killed after DEST had begun to change": tally(killed_midway),
        "looks": len(record.all("look")),
        "steady looks at a change that was half done": tally(half_done),
        "faults": tally(fault["fault"] for fault in record.all("fault")),
        "events": [finished["events"] for finished in record.all("finished")],
        "widest gang": [finished["widest_gang"] for finished in record.all("finished")],
    }
