"""A queueing model of a day's two-year requests: what the best order of the queue could give.

Only the store takes time, and it serves one month of one request at a time. There are no faults,
the longer jobs get only the store's idle time, and whatever a cache holds is free.
"""

import collections
import functools
import itertools
from dataclasses import dataclass

import numpy as np

from bench.sharing.archive import VARIABLES, YEARS, day_number, days_of
from bench.sharing.traffic import REGIONS, STATISTICS, Request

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

    @property
    def left(self) -> float:
        return len(self.unread) / MONTHS_PER_UNIT


def on_time_first(job: Job, limit: float):
    """Earliest deadline first, but a job that will wait over `limit` anyway goes last."""
    return job.waited + job.left > limit, -job.waited


ORDERS = {
    "shortest first": lambda job: job.left,
    "first come, first served": lambda job: -job.waited,
    **{
        f"most within {limit}": functools.partial(on_time_first, limit=limit)
        for limit in (1.05, 1.15, 1.3, 1.5, 2)
    },
}


class Caches:
    """The results that are known, and the months that the local caches hold (LRU)."""

    def __init__(self, cache_share: float, precomputes: bool):
        self.max_months = int(cache_share * len(VARIABLES) * len(MONTH_STARTS))
        self.precomputes, self.months = precomputes, collections.OrderedDict()
        self.cells = collections.defaultdict(set)

    def uncached_results(self, request: Request) -> list[range]:
        cells = set(itertools.product(*REGIONS[request.region]))
        return [
            days
            for _, days in request.periods()
            if any(cells - self.cells[request.variable, days, name] for name in request.statistics)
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
            self.cells[request.variable, days, name] |= set(itertools.product(*REGIONS[region]))

    def admit(self, request: Request) -> list[int]:
        """The months that `request` must read from the store."""
        periods = self.uncached_results(request)
        months = [month for month in MONTH_STARTS if any(month in days for days in periods)]
        unread = [month for month in months if (request.variable, month) not in self.months]
        for month in set(months) - set(unread):
            self.hold(request.variable, month)
        return unread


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
