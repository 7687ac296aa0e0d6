"""Statistics of a run. They are printed and not checked, since they depend on the machine."""

import collections
import itertools
from collections.abc import Iterator

from promises.record import Record


def progress_regressions(statuses: list[dict]) -> Iterator[float]:
    """How long a job's reported progress has stayed below its earlier maximum."""
    most, since = collections.Counter(), {}
    for status in statuses:
        for job, committed in status["jobs"].items():
            if committed < most[job]:
                yield status["at"] - since.setdefault(job, status["at"])
            else:
                most[job] = committed
                since.pop(job, None)


def errors_of_wall_time(record: Record) -> Iterator[float]:
    """By how much `wall_s` lay outside what the client's own clock allows."""
    for calls in record.histories():
        for call in calls:
            longest = call["at"] - calls[0]["began"]
            is_open = call["report"]["state"] in ("queued", "running")
            shortest = call["began"] - calls[0]["at"] if is_open else 0
            yield max(0, call["report"]["wall_s"] - longest, shortest - call["report"]["wall_s"])


def figures(record: Record) -> dict:
    statuses = [status for status in record.all("status") if status["coordinator"]]
    pairs = itertools.pairwise(statuses)
    takeovers = [b["at"] - a["at"] for a, b in pairs if a["coordinator"] != b["coordinator"]]
    reports = (call["report"] for call in record.all("call"))
    jobs = {report["id"]: report for report in reports if "id" in report}.values()
    nodes = record.all("node")
    behind = list(progress_regressions(statuses))
    return {
        "seconds": round(statuses[-1]["at"] - statuses[0]["at"]),
        "jobs": dict(collections.Counter(job["state"] for job in jobs)),
        "users": len({job["user"] for job in jobs}),
        "most jobs open": max(len(status["jobs"]) for status in statuses),
        "GB read": round(sum(job["bytes_read"] for job in jobs) / 1e9, 1),
        "GB spilled": round(sum(job["bytes_spilled"] for job in jobs) / 1e9, 1),
        "local cache hits": sum(job["local_cache_hits"] for job in jobs),
        "years from statistics": sum(job["sub_shuffles_from_statistics"] for job in jobs),
        "looks": len(record.all("look")),
        "faults": len(record.all("fault")),
        "nodes seen": len({node for status in statuses for node in status["nodes"]}),
        "seconds without an answer at each takeover": [round(gap, 1) for gap in takeovers],
        "times a job was shown with less committed than before": len(behind),
        "longest that this lasted, s": round(max(behind, default=0), 1),
        "largest error of wall_s": round(max(errors_of_wall_time(record)), 1),
        "peak memory, MiB": round(max(node["peak_memory_bytes"] for node in nodes) / 2**20, 1),
        "with children, MiB": round(max(n["peak_with_children_bytes"] for n in nodes) / 2**20, 1),
        "children alone, MiB": round(max(n["peak_of_children_bytes"] for n in nodes) / 2**20, 1),
        "peak scratch, MiB": round(max(node["peak_scratch_bytes"] for node in nodes) / 2**20, 1),
    }
