"""Who asks what, and when. The unit of time is what the store takes to serve two years.

Variables, years, regions and statistics are each drawn from a Zipf distribution, independently.
"""

import itertools
import random
from dataclasses import dataclass, replace
from datetime import date

from bench.sharing.archive import VARIABLES, YEARS, day_number

USERS = [f"user{number:02}" for number in range(100)]
# Rows and columns of a grid of 30 by 60, from the north and from Greenwich. The likeliest is first.
REGIONS = {
    "globe": (range(30), range(60)),
    "europe": (range(3, 10), range(8)),
    "france": (range(6, 9), range(2)),
    "north": (range(15), range(60)),
    "india": (range(9, 14), range(11, 15)),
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
TWO_YEAR_REQUESTS = 150
# The share of the day for which those would keep the store busy, if nothing were shared.
LOAD = 0.5
# A user sends this many requests in a row, on average, with this mean time between them.
MEAN_SERIES, MEAN_GAP_IN_SERIES = 1.3, 1
# Each sharp burst has this share of the two-year requests, within this share of the day.
BURSTS, BURST_REQUESTS_SHARE, BURST_DAY_SHARE = 2, 1 / 6, 0.01
# A reduction of these years as a whole comes this long before each burst.
NORMAL_PERIOD, NORMAL_HEAD_START = range(1991, 2021), 0.3
# The years of the other jobs. The first kind comes at any time, and the second as the day begins.
SEVERAL_YEARS = (3, 3, 4, 5, 5, 10)
DECADES = (20, 30, 30, 45) * 6
# This share of the requests asks for what yearly statistics cannot answer.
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
    # "year", "month", or None for the whole period.
    by: str | None = "year"
    # The first month of the first year, and the last month of the last year.
    months: tuple[int, int] = (1, 12)

    def periods(self) -> list[tuple[date, range]]:
        """The label and the days of each period of the result."""
        first = day_number(self.years[0], self.months[0])
        end = day_number(self.years[-1], self.months[1] + 1)
        if self.by is None:
            return [(date(self.years[0], 1, 1), range(first, end))]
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

    @property
    def is_short(self) -> bool:
        return len(self.years) == 2


def skewed(chance: random.Random, choices, exponent: float):
    """A random choice by Zipf's law: the first items are by far the likeliest."""
    weights = [rank**-exponent for rank in range(1, len(choices) + 1)]
    return chance.choices(choices, weights)[0]


def draw_request(chance: random.Random, years: int) -> Request:
    last = skewed(chance, YEARS[years - 1 :][::-1], YEAR_SKEW)
    request = Request(
        skewed(chance, VARIABLES, VARIABLE_SKEW),
        range(last - years + 1, last + 1),
        skewed(chance, list(REGIONS), REGION_SKEW),
        skewed(chance, STATISTICS, STATISTIC_SKEW),
        skewed(chance, LAYOUTS, LAYOUT_SKEW),
    )
    unusual = (
        {"statistics": skewed(chance, UNUSUAL_STATISTICS, STATISTIC_SKEW)},
        {"months": skewed(chance, PARTS_OF_YEARS, STATISTIC_SKEW)},
        {"by": "month"},
    )
    return (
        replace(request, **chance.choice(unusual)) if chance.random() < UNUSUAL_SHARE else request
    )


def draw(seed: int, two_year_requests: int) -> tuple[list[Request], float]:
    """A day's requests in order, and its peak: the middle of the last burst."""
    chance, duration = random.Random(seed), two_year_requests / LOAD
    users, requests = itertools.cycle(chance.sample(USERS, len(USERS))), []

    def add(years: int, at: float, user: str | None = None):
        requests.append(replace(draw_request(chance, years), at=at, user=user or next(users)))

    bursts = [chance.uniform(0.2, 1) * duration for _ in range(BURSTS)]
    for at in bursts * round(BURST_REQUESTS_SHARE * two_year_requests):
        add(2, at + chance.uniform(0, BURST_DAY_SHARE * duration))
    while len(requests) < two_year_requests:
        add(2, chance.uniform(0, duration))
        while len(requests) < two_year_requests and chance.random() > 1 / MEAN_SERIES:
            add(2, requests[-1].at + chance.expovariate(1 / MEAN_GAP_IN_SERIES), requests[-1].user)
    for at in bursts:
        whole = {"years": NORMAL_PERIOD, "by": None, "months": (1, 12)}
        add(len(NORMAL_PERIOD), at - NORMAL_HEAD_START)
        requests[-1] = replace(requests[-1], **whole)
    for years in SEVERAL_YEARS:
        add(years, chance.uniform(0, duration))
    for years in DECADES:
        add(years, chance.uniform(0, duration / 20))
    peak = max(bursts) + BURST_DAY_SHARE * duration / 2
    return sorted(requests, key=lambda request: request.at), peak
