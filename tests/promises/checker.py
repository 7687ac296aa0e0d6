"""Checks a record against each promise. It sees nothing but the record.

A promise yields one case for each thing that it examined: whether it held, and where. One that
finds nothing to examine has not been shown, and fails. The numbers are those of
docs/guarantees.md.
"""

import argparse
import collections
import itertools
import math
from collections.abc import Callable, Iterator
from pathlib import Path

from promises.figures import figures
from promises.record import Record

Cases = Iterator[tuple[bool, str]]
PROMISES: dict[str, Callable[[Record], Cases]] = {}
IDLE_NODE_BYTES = 30_000_000
CHILD_BYTES, ROOM_FOR_A_CHILD_BYTES = 16 * 2**20, 240 * 2**20
STOPS = ("cancelled", "failed")


def promise(check):
    PROMISES[check.__name__] = check
    return check


def state(call: dict) -> str | None:
    return call["report"].get("state")


def is_a_copy(call: dict) -> bool:
    return state(call) == "committed" and call["report"]["sub_shuffles_reused"] > 0


def blames_a_change(call: dict) -> bool:
    return state(call) == "failed" and "changed" in call["report"]["error"]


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


def met_an_outage(record: Record, call: dict) -> bool:
    """Whoever cuts the store off records an `outage`, with when it will be over."""
    outages = record.all("outage")
    return any(outage["at"] < call["at"] and call["began"] < outage["until"] for outage in outages)


def stops(record: Record) -> Iterator[tuple[dict, list[dict]]]:
    """Each report that a job was cancelled or failed, and the looks until it was resumed."""
    for _, calls, looks in results(record):
        for call in calls:
            if state(call) in STOPS and not (
                state(call) == "failed" and met_an_outage(record, call)
            ):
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
        if end and not (state(end) == "failed" and met_an_outage(record, end)):
            right = looks_after(end, looks)[0]["chunks"] == reference["chunks"]
            yield end, state(end) == "committed" and right


def peaks(record: Record, measure: str) -> list[dict]:
    """Each node's largest sample, which need not be its latest, since its clock may jump."""
    samples = sorted(record.all("node"), key=lambda sample: sample[measure])
    return list({sample["node"]: sample for sample in samples}.values())


@promise
def a_chunk_is_absent_or_whole(record: Record) -> Cases:
    """1. A Zarr reader gets a chunk's final values, or NaN (a count of -1), and never an error."""
    for reference, _, looks in results(record):
        final = {key: chunk["values"] for key, chunk in reference["chunks"].items()}
        for look in looks:
            for key, chunk in look["chunks"].items():
                yield chunk["values"] == final.get(key), f"{where(look)}: {key} read as {chunk}"
            for key, values in look["gaps"].items():
                yield values in ("absent", final.get(key)), f"{where(look)}: {key} read as {values}"


@promise
def no_chunk_before_its_manifest(record: Record) -> Cases:
    """1. A chunk can be seen only once a manifest names it, and only one ever does."""
    for look in record.all("look"):
        named = collections.Counter(itertools.chain(*look["manifests"].values()))
        for key in look["chunks"]:
            yield named[key] == 1, f"{where(look)}: {key} is in {named[key]} manifests"


@promise
def the_same_bytes_whatever_happens(record: Record) -> Cases:
    """2, 10. Every chunk is the one that a lone node writes undisturbed, in a wiped DEST too."""
    for reference, _, looks in results(record):
        for look in looks:
            for key, chunk in look["chunks"].items():
                expected = reference["chunks"].get(key, {}).get("bytes")
                yield chunk["bytes"] == expected, f"{where(look)}: {key} has other bytes"


@promise
def every_element_counts_once(record: Record) -> Cases:
    """3. Values and counts are NumPy's, and a job reports as many elements as were selected."""
    for reference in record.all("reference"):
        unlike = reference["cells_unlike_numpy"]
        yield not unlike, f"{reference['work']} is not NumPy's at {unlike}"
    for reference, calls, _ in results(record):
        expected = reference["elements"], reference["report"]["valid_elements"]
        for call in calls:
            if state(call) == "committed":
                found = call["report"]["elements"], call["report"]["valid_elements"]
                yield found == expected, f"{where(call)}: counted {found}, not {expected}"


@promise
def success_means_complete(record: Record) -> Cases:
    """4. Every chunk is there when success is reported, and `verify` passes."""
    for reference, calls, looks in results(record):
        for call in calls:
            if call["verb"] in ("run", "wait") and "--detach" not in call["words"]:
                yield (call["status"] == 0) == (state(call) == "committed"), told(call)
            if state(call) == "committed":
                missing = reference["chunks"].keys() - looks_after(call, looks)[0]["chunks"].keys()
                yield not missing, f"{where(call)}: committed without {sorted(missing)}"
    for verify in record.all("verify"):
        yield verify["status"] == 0, f"{where(verify)}: verify says {verify['report']}"


@promise
def what_is_committed_stays(record: Record) -> Cases:
    """5. No manifest or chunk goes or changes, and no job that has ended ends otherwise."""
    for _, calls, looks in results(record):
        for before, after in itertools.pairwise(looks):
            for part in ("chunks", "manifests"):
                lost = [key for key, was in before[part].items() if after[part].get(key) != was]
                yield not lost, f"{where(after)}: {lost} went or changed"
        ends = {}
        for call in calls:
            job = call["report"].get("id")
            if job in ends and not met_an_outage(record, call):
                yield state(call) == ends[job], f"it had been {ends[job]}, but {told(call)}"
            elif job and state(call) in ("committed", "cancelled"):
                ends[job] = state(call)


@promise
def progress_is_never_overstated(record: Record) -> Cases:
    """4, 5. No status, not even a successor's, counts a sub-shuffle that has no manifest."""
    for _, calls, looks in results(record):
        for call in calls:
            counted = call["report"].get("sub_shuffles_committed")
            if counted and (later := looks_after(call, looks)):
                found = len(later[0]["manifests"])
                yield counted <= found, f"{found} manifests afterwards, but {told(call)}"


@promise
def a_slice_costs_a_slice(record: Record) -> Cases:
    """6. Only selected chunks are read. The stored source has no others, so under faults too."""
    for reference in record.all("reference"):
        read = reference["report"]["input_chunks"]
        yield read == reference["input_chunks"], f"{reference['work']} read {read} chunks"


@promise
def nothing_committed_is_redone(record: Record) -> Cases:
    """6. The same request again reuses every manifest, and reads nothing if all are there."""
    for _, calls, looks in results(record):
        for call in calls:
            earlier = [look for look in looks if look["at"] <= call["began"]]
            had = len(earlier[-1]["manifests"]) if earlier else 0
            if had and call["verb"] == "run" and state(call) == "committed":
                report = call["report"]
                yield report["sub_shuffles_reused"] >= had, f"{had} were there, but {told(call)}"
                yield had < report["sub_shuffles"] or report["bytes_read"] == 0, told(call)


@promise
def memory_stays_within_its_budget(record: Record) -> Cases:
    """7. By the kernel's high-water mark, above an idle node's."""
    for node in peaks(record, "peak_memory_bytes"):
        yield node["peak_memory_bytes"] <= node["memory_budget_bytes"] + IDLE_NODE_BYTES, str(node)


@promise
def children_count_against_the_budget(record: Record) -> Cases:
    """7. By samples of a node and its children together. A small node may be over by one child."""
    for node in peaks(record, "peak_with_children_bytes"):
        budget = node["memory_budget_bytes"]
        allowed = budget + IDLE_NODE_BYTES + (CHILD_BYTES if budget < ROOM_FOR_A_CHILD_BYTES else 0)
        yield node["peak_with_children_bytes"] <= allowed, str(node)


@promise
def no_planner_outlives_the_jobs(record: Record) -> Cases:
    """7. No child is left when the jobs are over."""
    for node in record.all("node", last=True):
        yield not node["children"], str(node)


@promise
def scratch_stays_within_its_budget(record: Record) -> Cases:
    """7. With files that are unlinked but open, and what an earlier node left on the disk."""
    for node in peaks(record, "peak_scratch_bytes"):
        if node["peak_scratch_bytes"]:
            yield node["peak_scratch_bytes"] <= node["scratch_budget_bytes"], str(node)


@promise
def spill_is_freed(record: Record) -> Cases:
    """7. None is left when the jobs are over, not even a killed node's."""
    for node in record.all("node", last=True):
        yield node["scratch_bytes"] == 0, str(node)


@promise
def abandoned_staging_is_removed(record: Record) -> Cases:
    """1. A DEST whose job has committed holds the result, and nothing that lost nodes staged."""
    for _, calls, looks in results(record):
        if state(calls[-1]) == "committed":
            yield not looks[-1]["staged"], f"{where(looks[-1])}: {looks[-1]['staged']} are left"


@promise
def faults_cost_only_time(record: Record) -> Cases:
    """7, 8, 9. No job is failed, lost, or cancelled unasked, and no client hangs or gives up."""
    for _, calls, _ in results(record):
        asked = False
        for call in calls:
            asked = (
                call["interrupted"] or call["verb"] == "cancel" or (asked and call["verb"] != "run")
            )
            allowed = {"queued", "running", "committed"}
            allowed |= {"cancelled"} if asked else set()
            allowed |= {"failed"} if met_an_outage(record, call) else set()
            redefined = record.all("redefined", dest=call["dest"])
            allowed |= {"failed"} if redefined and blames_a_change(call) else set()
            allowed |= {"refused"} if "--reduce=quantile:1.5" in call["words"] else set()
            yield state(call) in allowed, told(call)


@promise
def a_job_stays_what_it_was(record: Record) -> Cases:
    """9. Whichever node coordinates, it has the same places and as many sub-shuffles."""
    for first, *calls in record.histories():
        for call, field in itertools.product(calls, ("source", "dest", "sub_shuffles")):
            was = first["report"][field]
            yield call["report"][field] == was, f"{field} had been {was}, but {told(call)}"


@promise
def a_late_cancel_is_too_late(record: Record) -> Cases:
    """10. No job is reported cancelled with all of its manifests there."""
    for call, looks in stops(record):
        if state(call) == "cancelled":
            yield len(looks[0]["manifests"]) < call["report"]["sub_shuffles"], told(call)


@promise
def nothing_commits_after_the_end(record: Record) -> Cases:
    """10. After a cancel, Ctrl-C or failure, DEST stands still until the request is sent again."""
    for _, looks in stops(record):
        for look in looks[1:]:
            for part in ("chunks", "manifests"):
                late = look[part].keys() - looks[0][part].keys()
                yield not late, f"{where(look)}: {sorted(late)} came after the end"


@promise
def a_stopped_job_says_what_is_committed(record: Record) -> Cases:
    """10, 11. It counts just the manifests that are there, and their chunks can be read."""
    for call, looks in stops(record):
        manifests = looks[0]["manifests"]
        counted = call["report"].get("sub_shuffles_committed") == len(manifests)
        yield counted, f"{len(manifests)} manifests, but {told(call)}"
        unpublished = set(itertools.chain(*manifests.values())) - looks[0]["chunks"].keys()
        yield not unpublished, f"{where(call)}: {sorted(unpublished)} are not published"


@promise
def the_exit_status_tells_the_ending(record: Record) -> Cases:
    """11. It is 1 for a job that was followed until it stopped, and 2 for a refusal alone."""
    for call in record.all("call"):
        yield (call["status"] == 2) == (state(call) == "refused"), told(call)
        if call["verb"] in ("run", "wait") and state(call) in STOPS:
            yield call["status"] == 1, told(call)


@promise
def a_refusal_writes_nothing(record: Record) -> Cases:
    """11. Exit status 2 leaves DEST empty."""
    for _, calls, looks in results(record):
        if calls[0]["status"] == 2:
            yield not looks[-1]["files"], told(calls[0])


@promise
def a_copy_has_the_same_bytes(record: Record) -> Cases:
    """12. A result that was reused is the lone node's, though the cache is damaged and deleted."""
    for end, right in first_jobs(record, record.all("dest")):
        if is_a_copy(end):
            yield right, told(end)


@promise
def reuse_is_never_stale(record: Record) -> Cases:
    """12. After one chunk of the input is rewritten, a request gets the new answer, not the old."""
    drafts = first_jobs(record, record.all("dest", work="draft"))
    yield any(is_a_copy(end) for end, _ in drafts), "the old answer was never in the cache"
    for end, right in first_jobs(record, record.all("dest", work="revised")):
        yield right, told(end)


@promise
def a_cancel_harms_no_other_job(record: Record) -> Cases:
    """12. A job that waited for another's work commits the right result when that is cancelled."""
    for end, right in first_jobs(record, record.all("deserted")):
        yield right, told(end)


@promise
def an_append_changes_no_job(record: Record) -> Cases:
    """A source that changes. The job commits, and without what was appended."""
    yield bool(record.all("appended", in_time=True)), "no job was still running after an append"
    for end, right in first_jobs(record, record.all("appended")):
        yield right, told(end)


@promise
def a_new_meaning_fails_the_job(record: Record) -> Cases:
    """A source that changes. Nothing read after the change commits, and the error says why."""
    for end, right in first_jobs(record, record.all("redefined")):
        (old,) = record.all("reference", work="living")
        chunks = record.all("look", dest=end["dest"])[-1]["chunks"]
        yield chunks.items() <= old["chunks"].items(), told(end)
        yield right or blames_a_change(end), told(end)


@promise
def a_replaced_chunk_is_used_or_not(record: Record) -> Cases:
    """A source that changes. A result is all the old one or all the new, and whole if committed."""
    for dest in record.all("replaced"):
        answers = [record.all("reference", work=it)[0]["chunks"] for it in ("living", "relived")]
        yield answers[0] != answers[1], "the new chunk makes no difference"
        for look in record.all("look", dest=dest["dest"]):
            fits = [it for it in answers if look["chunks"].items() <= it.items()]
            yield look["chunks"] in fits if look["occasion"] == "committed" else fits, where(look)
        end = record.all("call", dest=dest["dest"])[-1]
        excused = blames_a_change(end) or (state(end) == "failed" and met_an_outage(record, end))
        yield state(end) == "committed" or excused, told(end)


@promise
def users_do_only_what_they_may(record: Record) -> Cases:
    """13. A job is its token's. No other cancels it, or reads or writes where it is not allowed."""
    for dest in record.all("dest"):
        for call in record.all("call", dest=dest["dest"]):
            if "id" in call["report"]:
                yield call["report"]["user"] == dest["user"], told(call)
    for attempt in ("cancel", "read", "write", "revoked", "withdrawn"):
        calls = record.all("trespass", attempt=attempt)
        yield any(call["status"] == 2 for call in calls), f"no {attempt} was ever refused"
        for call in calls:
            allowed = {"refused"} | ({"failed"} if met_an_outage(record, call) else set())
            allowed |= {"committed"} if attempt == "cancel" else set()  # It came too late.
            yield state(call) in allowed, told(call)


@promise
def users_see_only_their_own_places(record: Record) -> Cases:
    """13. One who has no job is shown no source and no DEST, in jobs, errors or faults."""
    for peek in record.all("peek"):
        shown = f"{peek['report']} {peek['stderr']}"
        yield not any(secret in shown for secret in peek["secrets"]), told(peek)


@promise
def the_record_is_whole(record: Record) -> Cases:
    """The driver finished, every node was apart and sampled, and each fault struck something."""
    yield bool(record.all("finished")), "the driver did not finish"
    for harm in ("damaged", "deleted"):
        yield (
            any(cache["files"] for cache in record.all("cache", harm=harm)),
            f"no cache was {harm}",
        )
    answered = [status for status in record.all("status") if status["coordinator"]]
    hosts = {address.split(":")[0] for status in answered for address in status["addresses"]}
    yield len(hosts) > 1 and "127.0.0.1" not in hosts, f"the nodes were only at {hosts}"
    sampled = {node["node"] for node in record.all("node")}
    most = max((len(status["nodes"]) for status in answered), default=1)
    yield len(sampled) >= most, f"{len(sampled)} of {most} nodes were sampled"
    calls = record.all("call")
    for fault in record.all("fault"):
        jobs = (call for call in calls if call["began"] < fault["at"] + fault["lasts_s"])
        yield any(call["at"] > fault["at"] for call in jobs), f"no job met {fault}"


def check(record: Record) -> dict[str, tuple[int, list[str]]]:
    """For each promise, how many cases there were, and those in which it was broken."""
    verdicts = {}
    for name, cases_of in PROMISES.items():
        cases = list(cases_of(record))
        broken = [case for held, case in cases if not held] if cases else ["nothing put it to test"]
        verdicts[name] = len(cases), broken
    return verdicts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, nargs="+", help="folders, searched to any depth")
    whole = Record.load(*parser.parse_args().record)
    outcome = check(whole)
    for title, (count, failures) in outcome.items():
        print(f"{'BROKEN' if failures else 'held':6} {count:7} cases  {title}")
        for failure in failures[:5]:
            print(f"    {failure}")
    for title, figure in figures(whole).items():
        print(f"{title}: {figure}")
    raise SystemExit(any(failures for _, failures in outcome.values()))
