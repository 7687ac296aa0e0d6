"""The `promise` decorator, and the queries on a record that several checks use."""

import math
from collections.abc import Callable, Iterator

from promises.record import Record

Cases = Iterator[tuple[bool, str]]
PROMISES: dict[str, Callable[[Record], Cases]] = {}
STOPS = ("cancelled", "failed")


def promise(check):
    PROMISES[check.__name__] = check
    return check


def state(call: dict) -> str | None:
    return call["report"].get("state")


def is_a_copy(call: dict) -> bool:
    return state(call) == "committed" and call["report"]["sub_shuffles_reused"] > 0


def blames_a_change(call: dict) -> bool:
    """Whether the job failed, and both the kind and the words say that its source had changed."""
    report = call["report"]
    return (
        state(call) == "failed"
        and report.get("failure", {}).get("kind") == "source_changed"
        and "changed" in report["error"]
    )


def where(event: dict) -> str:
    return f"{event['dest']} at {event['at']:.2f}"


def told(call: dict) -> str:
    words = " ".join(call["words"])
    return (
        f"at {call['at']:.2f}, {words} exited {call['status']}, {call['report']} {call['stderr']}"
    )


def results(record: Record) -> Iterator[tuple[dict, list[dict], list[dict]]]:
    """For each DEST: the reference for its request, its calls and its looks."""
    for dest in record.all("dest"):
        (reference,) = record.all("reference", work=dest["work"])
        yield reference, *(record.all(kind, dest=dest["dest"]) for kind in ("call", "look"))


def looks_after(call: dict, looks: list[dict], until=math.inf) -> list[dict]:
    return [look for look in looks if call["at"] <= look["began"] and look["at"] < until]


def blames_a_bad_chunk(record: Record, call: dict) -> bool:
    """Whether the job failed, and named a chunk that its user had damaged and not yet restored."""
    chunk_damaged, chunk_restored = (
        record.all(kind, dest=call["dest"]) for kind in ("chunk_damaged", "chunk_restored")
    )
    return (
        state(call) == "failed"
        and any(chunk["key"] in call["report"]["error"] for chunk in chunk_damaged)
        and all(call["at"] <= it["at"] for it in chunk_restored)
    )


def blames_a_dismissal(record: Record, call: dict) -> bool:
    """Whether the job failed for a lack of access, and its user was shut out while it was open."""
    return (
        state(call) == "failed"
        and call["report"].get("failure", {}).get("kind") == "access_denied"
        and bool(record.all("dismissed", job=call["report"].get("id")))
    )


def stops(record: Record) -> Iterator[tuple[dict, list[dict]]]:
    """Each report of a cancelled or failed job, with the views of DEST until it was resumed."""
    for _, calls, looks in results(record):
        for call in calls:
            if state(call) in STOPS:
                runs = (run["began"] for run in calls if run["verb"] == "run")
                resumed = min((at for at in runs if at >= call["at"]), default=math.inf)
                yield call, looks_after(call, looks, resumed)


def first_jobs(record: Record, events: list[dict]) -> Iterator[tuple[dict, bool]]:
    """How the first job in each of these DESTs ended, and whether it left the right result."""
    for event in events:
        (dest,) = record.all("dest", dest=event["dest"])
        (reference,) = record.all("reference", work=dest["work"])
        calls, looks = (record.all(kind, dest=dest["dest"]) for kind in ("call", "look"))
        end = next((call for call in calls if state(call) in ("committed", *STOPS)), None)
        if end:
            right = looks_after(end, looks)[0]["chunks"] == reference["chunks"]
            yield end, state(end) == "committed" and right
