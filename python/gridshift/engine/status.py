"""The status of a job."""

from __future__ import annotations

from dataclasses import dataclass, fields
from typing import Literal, Self

from gridshift.engine import Report
from gridshift.errors import Failure
from gridshift.wording import in_pythons_words


@dataclass(frozen=True)
class Limit:
    """What took most of a job's time, and what would help."""

    activity: str
    """A key of `JobStatus.time_s`, such as "store", "decoding", "network" or "spill"."""
    share: float
    """The activity's share of the wall time, from 0 to 1."""
    description: str
    advice: str

    def __str__(self) -> str:
        return f"Limited by {self.description} ({self.share:.0%} of the time). {self.advice}"


@dataclass(frozen=True, repr=False)
class JobStatus:
    """A job at one moment, with the names of `gridshift run --json`."""

    id: str
    user: str
    source: str
    dest: str
    state: Literal["queued", "running", "committed", "failed", "cancelled"]
    queue_place: int | None
    waiting_for: str | None
    wall_s: float
    sub_shuffles: int
    sub_shuffles_committed: int
    sub_shuffles_reused: int
    sub_shuffles_from_statistics: int
    """How many sub-shuffles were taken from precomputed statistics."""
    sub_shuffles_precomputed: int
    """How many sub-shuffles made such statistics as they read."""
    input_chunks: int
    bytes_planned: int
    bytes_done: int
    bytes_read: int
    local_cache_hits: int
    """How many of the input chunks came from the nodes' local caches."""
    local_cache_hit_bytes: int
    bytes_sent: int
    feedback_bytes: int
    """How much of `bytes_sent` went back from owners to readers: the bounds of quantiles."""
    bytes_spilled: int
    bytes_written: int
    elements: int
    valid_elements: int
    time_s: dict[str, float]
    """Where the wall time went, by activity."""
    limit: Limit | None
    warnings: list[str]
    error: str | None
    failure: Failure | None

    def __repr__(self) -> str:
        return (
            f"<gridshift.JobStatus {self.id} {self.state} {self.fraction_done:.0%} {self.dest!r}>"
        )

    @classmethod
    def from_report(cls, report: Report) -> Self:
        """Builds a status from the output of `gridshift status --json`."""
        values: Report = {field.name: report.get(field.name) for field in fields(cls)}
        values["failure"] = Failure.from_report(report)
        if limit := report["limit"]:
            values["limit"] = Limit(**limit | {"advice": in_pythons_words(limit["advice"])})
        return cls(**values)

    @property
    def fraction_done(self) -> float:
        """The share of the planned input that is done, from 0 to 1."""
        if self.state == "committed":
            return 1.0
        return min(self.bytes_done / max(self.bytes_planned, 1), 1.0)
