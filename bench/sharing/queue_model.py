"""A queueing model of a day's two-year requests: what the best order of the queue could give.

Only the store takes time, and it serves one month of one request at a time. There are no faults,
the longer jobs get only the store's idle time, and whatever a cache holds is free.
"""

import bisect
import collections
import functools
import itertools
from dataclasses import dataclass

import numpy as np

from bench.sharing.archive import VARIABLES, YEARS, day_number, days_of
from bench.sharing.traffic import REGIONS, REGIONS_GRID, STATISTICS, Request

MONTHS_PER_UNIT = 24
PRECOMPUTED = frozenset(itertools.chain(*STATISTICS))
MONTH_STARTS = [day_number(year, month) for year in YEARS for month in range(1, 13)]


@dataclass
class Job:
    number: int
    request: Request
    waited: float
    # The months that it still needs from the store, by their first days.
    unread: list[int]
    # Those months, if each is divided among the jobs that need it.
    own_share: float = 0

    @property
    def left(self) -> float:
        return len(self.unread) / MONTHS_PER_UNIT


def on_time_first(job: Job, limit: float):
    """Earliest deadline first, but a job that will wait over `limit` anyway goes last."""
    return job.waited + job.left > limit, -job.waited


ORDERS = {
    "shortest first": lambda job: job.left,
    "least share first": lambda job: job.own_share,
    "first come, first served": lambda job: -job.waited,
    **{
        f"most within {limit}": functools.partial(on_time_first, limit=limit)
        for limit in (1.05, 1.15, 1.3, 1.5, 2)
    },
}


@functools.cache
def cells_of(region: str) -> int:
    """A bit for each cell of the region."""
    return sum(
        1 << row * REGIONS_GRID[1] + column for row, column in itertools.product(*REGIONS[region])
    )


class Caches:
    """The results that are known, and the months that the local caches hold (LRU)."""

    def __init__(self, cache_share: float, precomputes: bool):
        self.max_months = int(cache_share * len(VARIABLES) * len(MONTH_STARTS))
        self.precomputes, self.months = precomputes, collections.OrderedDict()
        self.cells = collections.defaultdict(int)

    def uncached_results(self, request: Request) -> list[range]:
        cells = cells_of(request.region)
        return [
            days
            for _, days in request.periods()
            if any(cells & ~self.cells[request.variable, days, name] for name in request.statistics)
        ]

    def hold(self, variable: str, month: int):
        self.months[variable, month] = self.months.pop((variable, month), None)
        if len(self.months) > self.max_months:
            self.months.popitem(last=False)

    def keep_result(self, request: Request, days: range):
        region, names = request.region, set(request.statistics)
        if self.precomputes and days in map(days_of, request.years):
            region, names = "globe", names | PRECOMPUTED
        for name in names:
            self.cells[request.variable, days, name] |= cells_of(region)

    def admit(self, request: Request) -> list[int]:
        """The months that `request` must read from the store."""
        periods = self.uncached_results(request)
        bounds = (
            [bisect.bisect_left(MONTH_STARTS, day) for day in (days.start, days.stop)]
            for days in periods
        )
        months = [month for first, end in bounds for month in MONTH_STARTS[first:end]]
        unread = [month for month in months if (request.variable, month) not in self.months]
        for month in set(months) - set(unread):
            self.hold(request.variable, month)
        return unread


def divide_shared_months(jobs: list[Job]):
    needed = [[(job.request.variable, month) for month in job.unread] for job in jobs]
    readers = collections.Counter(itertools.chain(*needed))
    for job, months in zip(jobs, needed, strict=True):
        job.own_share = sum(1 / readers[month] for month in months)


def play(requests: list[Request], caches: Caches, order) -> list[float]:
    """The wait of each of `requests`."""
    coming, jobs, waits, now = list(enumerate(requests)), [], [0.0] * len(requests), 0.0
    while coming or jobs:
        now = now if jobs else max(now, coming[0][1].at)
        while coming and coming[0][1].at <= now:
            number, request = coming.pop(0)
            jobs.append(Job(number, request, now - request.at, caches.admit(request)))
        for job in [job for job in jobs if not job.unread]:
            jobs.remove(job)
            waits[job.number] = job.waited
            for days in caches.uncached_results(job.request):
                caches.keep_result(job.request, days)
        if jobs:
            divide_shared_months(jobs)
            first = min(jobs, key=order)
            variable, month = first.request.variable, first.unread[0]
            caches.hold(variable, month)
            now += 1 / MONTHS_PER_UNIT
            for job in jobs:
                job.waited = now - job.request.at
                if job.request.variable == variable and month in job.unread:
                    job.unread.remove(month)
    return waits


def waits_by_order(days: list[list[Request]], *cache_settings) -> dict[str, np.ndarray]:
    """The waits of the two-year requests on the last of `days`, in each order."""
    waits = {}
    for name, order in ORDERS.items():
        caches = Caches(*cache_settings)
        for day in days:
            short = [request for request in day if request.is_short]
            waits[name] = np.array(play(short, caches, order))
    return waits
