"""Who asks what, and when. The unit of time is what the store takes to serve two years.

Variables, years, regions and statistics are each drawn from a Zipf distribution, independently.
"""

import itertools
import random
from dataclasses import dataclass, replace
from datetime import date

from bench.sharing.archive import VARIABLES, YEARS, Archive, day_number
from bench.sharing.workload import LOAD, MEAN_GAP_IN_BURST, USERS, skewed

# Rows and columns of a grid of 30 by 60, from the north and from Greenwich. The likeliest is first.
REGIONS = {
    "globe": (range(30), range(60)),
    "north": (range(15), range(60)),
    "europe": (range(3, 10), range(8)),
    "tropics": (range(10, 20), range(60)),
    "arctic": (range(5), range(60)),
    "eurasia": (range(2, 14), range(25)),
    "pacific": (range(7, 23), range(22, 46)),
    "south": (range(15, 30), range(60)),
}
REGIONS_GRID = (30, 60)
# What one request computes. The likeliest is first.
STATISTICS = (
    ("p90",),
    ("mean",),
    ("p95",),
    ("p99",),
    ("p90", "mean"),
    ("p50",),
    ("max",),
    ("p10", "p50", "p90"),
    ("p10",),
    ("min",),
)
# How many tiles span the globe's rows, and the result's codec. The likeliest is first.
LAYOUTS = ((3, "zstd:1"), (2, "zstd:1"), (3, "gzip"))
VARIABLE_SKEW, YEAR_SKEW, REGION_SKEW, STATISTIC_SKEW, LAYOUT_SKEW = 1.5, 1.2, 1.0, 1.0, 2.0
MEAN_BURST = 2
# The longer requests that come with every 150 of two years: a few years each, and decades.
TWO_YEAR_REQUESTS = 150
SEVERAL_YEARS = (3, 3, 4, 5, 5, 10)
DECADES = (range(1991, 2021), YEARS, range(2005, 2025))
# In mixed traffic, this share of the requests asks for what yearly statistics cannot answer.
UNUSUAL_SHARE = 0.25
UNUSUAL_STATISTICS = (("p33",), ("p67",), ("p88",))
# The first month of the first year and the last month of the last year.
PARTS_OF_YEARS = ((4, 9), (7, 6), (3, 11))


@dataclass(frozen=True)
class Request:
    variable: str = VARIABLES[0]
    years: range = YEARS[-2:]
    region: str = "globe"
    statistics: tuple[str, ...] = STATISTICS[0]
    layout: tuple[int, str] = LAYOUTS[0]
    user: str = USERS[0]
    at: float = 0
    by: str = "year"
    # The first month of the first year, and the last month of the last year.
    months: tuple[int, int] = (1, 12)

    def periods(self) -> list[tuple[date, range]]:
        """The label and the days of each year or month of the result."""
        first = day_number(self.years[0], self.months[0])
        end = day_number(self.years[-1], self.months[1] + 1)
        length = 12 if self.by == "year" else 1
        periods = []
        for year, month in itertools.product(self.years, range(1, 13, length)):
            start, stop = day_number(year, month), day_number(year, month + length)
            periods.append((date(year, month, 1), range(max(start, first), min(stop, end))))
        return periods

    def slices(self, grid: tuple[int, int]) -> tuple[slice, ...]:
        """The region's rows and columns on `grid`."""
        axes = zip(REGIONS[self.region], grid, REGIONS_GRID, strict=True)
        return tuple(slice(r.start * size // of, r.stop * size // of) for r, size, of in axes)

    def work(self, archive: Archive) -> float:
        """The store's time for it if nothing is shared. Any region needs whole chunks."""
        return archive.stored_bytes(self.variable, self.years) / archive.two_year_bytes


def draw(seed: int, two_year_requests: int, archive: Archive) -> list[Request]:
    """A day's requests, in order. The day is as long as gives the store a load of `LOAD`."""
    chance = random.Random(seed)

    def recent(length: int) -> range:
        last = skewed(chance, YEARS[length - 1 :][::-1], YEAR_SKEW)
        return range(last - length + 1, last + 1)

    def in_proportion(choices):
        count = round(len(choices) * two_year_requests / TWO_YEAR_REQUESTS)
        return itertools.islice(itertools.cycle(choices), count)

    spans = [recent(2) for _ in range(two_year_requests)]
    spans += [*map(recent, in_proportion(SEVERAL_YEARS)), *in_proportion(DECADES)]
    requests = [
        Request(
            skewed(chance, VARIABLES, VARIABLE_SKEW),
            years,
            skewed(chance, list(REGIONS), REGION_SKEW),
            skewed(chance, STATISTICS, STATISTIC_SKEW),
            skewed(chance, LAYOUTS, LAYOUT_SKEW),
        )
        for years in spans
    ]
    chance.shuffle(requests)
    return in_bursts(chance, requests, sum(request.work(archive) for request in requests) / LOAD)


def mix(seed: int, requests: list[Request]) -> list[Request]:
    """The same requests at the same times, but `UNUSUAL_SHARE` of them ask for other quantiles,
    parts of years, or months."""
    chance, mixed = random.Random(f"mix {seed}"), list(requests)
    unusual = chance.sample(range(len(requests)), round(UNUSUAL_SHARE * len(requests)))
    for count, number in enumerate(unusual):
        changes = (
            {"statistics": skewed(chance, UNUSUAL_STATISTICS, STATISTIC_SKEW)},
            {"months": skewed(chance, PARTS_OF_YEARS, STATISTIC_SKEW)},
            {"by": "month"},
        )
        mixed[number] = replace(requests[number], **changes[count % len(changes)])
    return mixed


def in_bursts(chance: random.Random, requests: list[Request], duration: float) -> list[Request]:
    """Users take turns. Each sends a geometric number of requests, starting at a random time."""
    users, timed = itertools.cycle(chance.sample(USERS, len(USERS))), []
    for request in requests:
        if not timed or chance.random() < 1 / MEAN_BURST:
            user, at = next(users), chance.uniform(0, duration)
        timed.append(replace(request, user=user, at=at))
        at += chance.expovariate(1 / MEAN_GAP_IN_BURST)
    return sorted(timed, key=lambda request: request.at)


def peak(requests: list[Request]) -> float:
    """When most two-year requests would be in a first-in, first-out queue that shares nothing.

    The first fifth of the day is left out.
    """
    free_at, spans = 0.0, []
    for request in requests:
        if len(request.years) == 2:
            free_at = max(free_at, request.at) + 1
            spans.append((request.at, free_at))
    moments = (at + 0.1 for at, _ in spans if at > requests[-1].at / 5)
    return max(moments, key=lambda moment: sum(at < moment < end for at, end in spans))


def adds_something(requests: list[Request], parts) -> list[bool]:
    """For each request, whether some of its `parts` belong to no earlier request."""
    seen, is_new = set(), []
    for request in requests:
        own = set(parts(request))
        is_new.append(not own <= seen)
        seen |= own
    return is_new


def input_years(request: Request):
    return itertools.product([request.variable], request.years)


def result_cells(request: Request):
    periods = [(request.variable, days.start, days.stop) for _, days in request.periods()]
    return itertools.product(periods, request.statistics, *REGIONS[request.region])
