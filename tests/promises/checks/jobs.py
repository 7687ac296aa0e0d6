"""Checks of the progress and the final state that a job's user is told."""

import itertools

from promises.checks.evidence import (
    STOPS,
    Cases,
    blames_a_bad_chunk,
    blames_a_change,
    blames_a_dismissal,
    first_jobs,
    looks_after,
    promise,
    results,
    state,
    stops,
    told,
    where,
)
from promises.record import Record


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
            redefined = record.all("redefined", dest=call["dest"])
            was_redefined = any(change["at"] < call["at"] for change in redefined)
            allowed |= {"failed"} if was_redefined and blames_a_change(call) else set()
            allowed |= {"failed"} if blames_a_bad_chunk(record, call) else set()
            allowed |= {"failed"} if blames_a_dismissal(record, call) else set()
            allowed |= {"refused"} if "--reduce=quantile:1.5" in call["words"] else set()
            yield state(call) in allowed, told(call)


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
def a_job_stays_what_it_was(record: Record) -> Cases:
    """9. A job keeps its source, DEST and number of sub-shuffles through every failover."""
    for first, *calls in record.histories():
        for call, field in itertools.product(calls, ("source", "dest", "sub_shuffles")):
            was = first["report"][field]
            yield call["report"][field] == was, f"{field} had been {was}, but {told(call)}"


@promise
def a_job_outlives_its_user(record: Record) -> Cases:
    """Ctrl-C ends only a `wait`."""
    yield bool(record.all("abandoned", in_time=True)), "no job's user was interrupted"
    for end, right in first_jobs(record, record.all("abandoned")):
        yield right, told(end)


@promise
def a_job_ends_with_its_users_access(record: Record) -> Cases:
    """13. Revoking a token and withdrawing a grant end a running job, which can then be resumed."""
    ends = [call for call in record.all("call") if blames_a_dismissal(record, call)]
    yield bool(ends), "no job ended when its user was dismissed"
    for end in ends:
        resumed = record.all("call", dest=end["dest"])[-1]
        yield state(resumed) == "committed", told(resumed)


@promise
def a_late_cancel_is_too_late(record: Record) -> Cases:
    """10. No job is reported cancelled with all of its manifests there."""
    for call, looks in stops(record):
        if state(call) == "cancelled":
            yield len(looks[0]["manifests"]) < call["report"]["sub_shuffles"], told(call)


@promise
def nothing_commits_after_the_end(record: Record) -> Cases:
    """10. After a cancel, Ctrl-C or failure, DEST is unchanged until the request is repeated."""
    for _, looks in stops(record):
        for look in looks[1:]:
            for part in ("chunks", "manifests"):
                late = look[part].keys() - looks[0][part].keys()
                yield not late, f"{where(look)}: {sorted(late)} came after the end"


@promise
def a_stopped_job_says_what_is_committed(record: Record) -> Cases:
    """10, 11. A stopped job counts exactly the manifests in DEST, and their chunks can be read."""
    for call, looks in stops(record):
        manifests = looks[0]["manifests"]
        counted = call["report"].get("sub_shuffles_committed") == len(manifests)
        yield counted, f"{len(manifests)} manifests, but {told(call)}"
        unpublished = set(itertools.chain(*manifests.values())) - looks[0]["chunks"].keys()
        yield not unpublished, f"{where(call)}: {sorted(unpublished)} are not published"


@promise
def the_exit_status_gives_the_final_state(record: Record) -> Cases:
    """11. The exit status is 1 for a job that failed or was cancelled, and 2 only for a refusal."""
    for call in record.all("call"):
        yield (call["status"] == 2) == (state(call) == "refused"), told(call)
        if call["verb"] in ("run", "wait") and state(call) in (*STOPS, "unknown"):
            yield call["status"] == 1, told(call)


@promise
def a_refusal_writes_nothing(record: Record) -> Cases:
    """11. Exit status 2 leaves DEST empty."""
    for _, calls, looks in results(record):
        if calls[0]["status"] == 2:
            yield not looks[-1]["files"], told(calls[0])
