"""A queueing model of a day: the waits that the best order of the queue could give.

The store serves one request at a time, and can switch at any moment. It serves no part twice,
as if caches were free and had no limit. A request ends FIXED_S after its last part. There are no
faults. The best of several orders is an estimate of the least possible wait, and not a proof.

A *strict* model also pays for the requests that fetch no values: one for the table of a chunk that
is read in parts, and those that plan a job and show that its source has not changed.
"""

import functools
import heapq
from dataclasses import dataclass

import numpy as np

from bench.sharing.archive import Archive
from bench.sharing.ideal import FIXED_S, Rates, Unread, ideal_s
from bench.sharing.traffic import Request, Series

# For this archive in Zarr 2: planning and the final check; and one look at the metadata and two
# listings for each year (journal 4222).
JOB_REQUESTS, YEAR_REQUESTS = 36, 13


@dataclass(eq=False)
class Job:
    # Its series, and its position in that.
    place: tuple[int, int]
    request: Request
    began_s: float
    ideal_s: float
    # The store's time until each of its steps is read.
    steps_s: np.ndarray | None = None
    # How many of its steps have had their turn.
    served_steps: int = 0

    @property
    def left_s(self) -> float:
        return self.steps_s[-1]


def on_time_first(job: Job, now_s: float, limit: float):
    """Earliest deadline first, but a job that will wait over `limit` ideals anyway goes last."""
    deadline_s = job.began_s + limit * job.ideal_s
    return now_s + job.left_s + FIXED_S > deadline_s, deadline_s


ORDERS = (
    lambda job, _: job.left_s,
    lambda job, _: job.left_s * job.ideal_s,
    lambda job, _: (len(job.request.years) != 2, job.left_s),
    *(functools.partial(on_time_first, limit=limit) for limit in (1.05, 1.2, 1.5, 2, 3)),
)


def other_requests(job: Job, unread: Unread) -> np.ndarray:
    """What the strict model adds to each step of `job`."""
    tables, request = unread.lacks_table(job.request), job.request
    checks = JOB_REQUESTS + YEAR_REQUESTS * (len(request.years) if request.by else 1)
    return tables + (np.arange(len(tables)) >= job.served_steps) * checks / len(tables)


def play(
    archive: Archive, rates: Rates, day: list[Series], unread: Unread, order, is_strict: bool
) -> list[float]:
    """The wait of each request, series by series."""
    coming = sorted((series[0].at_s, (number, 0)) for number, series in enumerate(day))
    jobs, waits_s, now_s = [], {}, 0.0
    while coming or jobs:
        now_s = now_s if jobs else max(now_s, coming[0][0])
        while coming and coming[0][0] <= now_s:
            at_s, (number, position) = heapq.heappop(coming)
            request = day[number][position]
            jobs.append(Job((number, position), request, at_s, ideal_s(archive, rates, request)))
        for job in list(jobs):
            sizes = unread.bytes_by_step(job.request)
            requests = (sizes > 0) + (other_requests(job, unread) if is_strict else 0)
            job.steps_s = rates.seconds(sizes, requests).cumsum()
            if not job.left_s:
                jobs.remove(job)
                waits_s[job.place] = now_s + FIXED_S - job.began_s
                number, position = job.place
                for following in day[number][position + 1 : position + 2]:
                    at_s = max(following.at_s, now_s + FIXED_S)
                    heapq.heappush(coming, (at_s, (number, position + 1)))
        if jobs:
            first = min(jobs, key=lambda job: order(job, now_s))
            # It runs until the next arrival, or until it or a job that shares its parts may end.
            run_s = min([job.left_s for job in jobs] + [at_s - now_s for at_s, _ in coming[:1]])
            last = np.searchsorted(first.steps_s, run_s)
            unread.read(first.request, last + 1)
            first.served_steps = max(first.served_steps, last + 1)
            now_s += first.steps_s[last]
    return [waits_s[place] for place in sorted(waits_s)]


def waits_in_each_order(
    archive: Archive, rates: Rates, day: list[Series], earlier: list[Request], is_strict=False
) -> np.ndarray:
    """The waits by order and request, after the `earlier` requests have been answered."""
    waits_s = []
    for order in ORDERS:
        unread = Unread(archive)
        for request in earlier:
            unread.read(request)
        waits_s.append(play(archive, rates, day, unread, order, is_strict))
    return np.array(waits_s)
