"""Who asks what, and when. Variables, years, areas and statistics are skewed by Zipf's law."""

import collections
import itertools
import math
import random
from dataclasses import dataclass, replace
from datetime import date

import numpy as np

from bench.sharing.archive import CELLS_PER_DEGREE, GRID, LATITUDES, LONGITUDES, VARIABLES, YEARS


@dataclass(frozen=True)
class Area:
    """A box whose edges, in degrees, lie on the grid. West of Greenwich is negative or over 180."""

    name: str
    south: float
    north: float
    west: float
    east: float

    @property
    def rows(self) -> np.ndarray:
        return np.flatnonzero((self.south <= LATITUDES) & (self.north >= LATITUDES))

    @property
    def columns(self) -> np.ndarray:
        first, last = (round(edge * CELLS_PER_DEGREE) for edge in (self.west, self.east))
        return np.arange(first, last + 1) % GRID[1]

    @property
    def cells(self) -> int:
        return len(self.rows) * len(self.columns)

    @property
    def kind(self) -> str:
        return {1: "place", math.prod(GRID): "globe"}.get(self.cells, "region")

    def flags(self) -> list[str]:
        west, east = LONGITUDES[self.columns[[0, -1]]]
        longitudes = f"{west}..{east}" if west <= east else f"{west}..,..{east}"
        return {
            "globe": [],
            "region": [f"--sel=lat={self.north}..{self.south}", f"--sel=lon={longitudes}"],
            "place": [f"--sel=lat=nearest:{self.north}", f"--sel=lon=nearest:{west}"],
        }[self.kind]


def place(name: str, north: float, east: float) -> Area:
    return Area(name, north, north, east, east)


# In each list of choices, the likeliest is first.
GLOBE = Area("the globe", -90, 90, 0, LONGITUDES[-1])
REGIONS = (
    Area("western Europe", 40, 56, -10, 10),
    Area("Germany", 47, 55, 6, 15),
    Area("Europe", 35, 72, -25, 45),
    Area("California", 32, 42, -125, -114),
    Area("India", 6, 36, 68, 98),
    Area("Britain", 50, 59, -8, 2),
    Area("the Sahel", 10, 20, -18, 40),
    Area("Australia", -44, -10, 113, 154),
)
PLACES = (place("Paris", 48.75, 2.25), place("Delhi", 28.5, 77.25), place("Lima", -12, -77))
KIND_SHARES = {"globe": 0.25, "region": 0.6, "place": 0.15}
# This share of regions and of places lies anywhere. Such boxes have log-normal sides.
RARE_AREA_SHARE, MEDIAN_SIDE_DEGREES, SIDE_SIGMA, MAX_SIDE_DEGREES = 0.35, 18, 0.7, 90

QUANTILES = {f"p{n:02}": n / 100 for n in (10, 25, 50, 75, 90, 95, 99, 33, 67, 88)}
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
YEAR_COUNTS = (2, 1, 3, 5)
VARIABLE_SKEW, YEAR_SKEW, YEAR_COUNT_SKEW, AREA_SKEW, STATISTIC_SKEW = 1.5, 1.2, 2.2, 1.0, 1.0
# This share of the requests asks for what yearly statistics cannot answer.
UNUSUAL_SHARE = 0.25
UNUSUAL_STATISTICS = (("p33",), ("p67",), ("p88",))
# The first month of the first year and the last month of the last year.
PARTS_OF_YEARS = ((4, 9), (3, 11))

USERS = [f"user{number:02}" for number in range(100)]
# When the bursts may begin, as shares of the day. Each lasts BURST_DAY_SHARE of it.
BURST_TIMES, BURST_DAY_SHARE = ((0.2, 0.4), (0.55, 0.75)), 0.02
# The shares of all requests that come in each burst, from the script, and as repeats all at once.
BURST_SHARE, SCRIPT_SHARE, REPEAT_SHARE = 0.15, 1 / 12, 1 / 12
REPEATS_AT = 0.9
# The long jobs come in a day of at least this many requests.
MIN_REQUESTS_FOR_LONG_JOBS = 60


@dataclass(frozen=True)
class Request:
    """By default the main job: a cold globe of two years."""

    variable: str = VARIABLES[0]
    years: range = YEARS[-2:]
    area: Area = GLOBE
    statistics: tuple[str, ...] = STATISTICS[0]
    # "year", "month", or None for the whole period.
    by: str | None = "year"
    # The first month of the first year, and the last month of the last year.
    months: tuple[int, int] = (1, 12)
    user: str = USERS[0]
    # Seconds from the start of the day.
    at_s: float = 0
    # "single", "burst", "script", "repeat" or "long".
    role: str = "single"

    @property
    def span(self) -> tuple[date, date]:
        """The first day, and the day after the last."""
        first, last = self.months
        return first_day(self.years[0], first), first_day(self.years[-1], last + 1)

    def periods(self) -> list[tuple[date, date, date]]:
        """The label and the span of each period of the result."""
        start, stop = self.span
        if self.by is None:
            return [(start, start, stop)]
        length = 12 if self.by == "year" else 1
        months = itertools.product(self.years, range(1, 13, length))
        whole = (
            (first_day(year, month), first_day(year, month + length)) for year, month in months
        )
        return [(first, max(first, start), min(end, stop)) for first, end in whole]

    def flags(self) -> list[str]:
        first, last = self.months
        tiles = ["time=year"] * bool(self.by) + ["lat=75", "lon=75"] * (self.area.kind != "place")
        return [
            *(f"--user={self.user}", f"--var={self.variable}", *self.area.flags()),
            f"--sel=time={self.years[0]}-{first:02}..{self.years[-1]}-{last:02}",
            *([f"--chunks={','.join(tiles)}"] if tiles else []),
            f"--by={self.by}" if self.by else "--over=time",
            *reduce_flags(self.statistics),
        ]

    def __str__(self) -> str:
        (first, last), years = self.months, self.years
        return (
            f"{'+'.join(self.statistics)} by {self.by or 'all'} of {self.variable}, "
            f"{years[0]}-{first:02}..{years[-1]}-{last:02}, {self.area.name} ({self.role})"
        )


# Requests that one user sends in turn: each at its time, but not before the last has ended.
Series = list[Request]


def first_day(year: int, month: int) -> date:
    """Month 13 is the next year's January."""
    return date(year + (month - 1) // 12, (month - 1) % 12 + 1, 1)


def reduce_flags(names) -> list[str]:
    levels = ",".join(str(QUANTILES[name]) for name in names if name in QUANTILES)
    others = [f"--reduce={name}" for name in names if name not in QUANTILES]
    return [f"--reduce=quantile:{levels}", *others] if levels else others


def skewed(chance: random.Random, choices, exponent: float):
    """A random choice by Zipf's law: the first items are by far the likeliest."""
    weights = [rank**-exponent for rank in range(1, len(choices) + 1)]
    return chance.choices(choices, weights)[0]


def draw_area(chance: random.Random, kind: str) -> Area:
    if kind == "globe":
        return GLOBE
    if chance.random() > RARE_AREA_SHARE:
        return skewed(chance, REGIONS if kind == "region" else PLACES, AREA_SKEW)
    side = min(MAX_SIDE_DEGREES, MEDIAN_SIDE_DEGREES * chance.lognormvariate(0, SIDE_SIGMA))
    side = math.ceil(side) if kind == "region" else 0
    south, west = chance.randint(-60, 75 - side), chance.randrange(-180, 180)
    name = f"{side} degrees from {south}N {west}E" if side else f"{south}N {west}E"
    return Area(name, south, south + side, west, west + side)


def draw_request(chance: random.Random, kind: str, years: int | None = None) -> Request:
    years = years or skewed(chance, YEAR_COUNTS, YEAR_COUNT_SKEW)
    last = skewed(chance, YEARS[years - 1 :][::-1], YEAR_SKEW)
    return Request(
        skewed(chance, VARIABLES, VARIABLE_SKEW),
        range(last - years + 1, last + 1),
        draw_area(chance, kind),
        skewed(chance, STATISTICS, STATISTIC_SKEW),
        user=chance.choice(USERS),
    )


def make_some_unusual(chance: random.Random, request: Request) -> Request:
    changes = [
        {"statistics": skewed(chance, UNUSUAL_STATISTICS, STATISTIC_SKEW)},
        {"months": skewed(chance, PARTS_OF_YEARS, STATISTIC_SKEW)},
    ]
    # With the few steps of a short year, a globe's monthly result would be as large as its input.
    changes += [{"by": "month"}] * (request.area != GLOBE)
    return (
        replace(request, **chance.choice(changes)) if chance.random() < UNUSUAL_SHARE else request
    )


def draw_long_jobs(chance: random.Random, day_s: float, last_burst_s: float) -> list[Series]:
    """All years of a place, and their repeat; a decade of the globe; and 30 years of a region as a
    whole, just before the last burst."""
    series = replace(draw_request(chance, "place", len(YEARS)), role="long")
    decade = replace(draw_request(chance, "globe", 10), role="long")
    normal = replace(draw_request(chance, "region"), years=range(1991, 2021), by=None, role="long")
    return [
        [series, replace(series, at_s=REPEATS_AT * day_s, role="repeat")],
        [replace(decade, at_s=chance.uniform(0, day_s / 2))],
        [replace(normal, at_s=last_burst_s - BURST_DAY_SHARE * day_s)],
    ]


def draw(seed: int, count: int, day_s: float) -> tuple[list[Series], float]:
    """A day of `count` requests, and the time of its peak: the middle of the last burst."""
    chance, burst_s = random.Random(seed), BURST_DAY_SHARE * day_s
    bursts_s = [chance.uniform(*shares) * day_s for shares in BURST_TIMES]
    day = draw_long_jobs(chance, day_s, bursts_s[-1]) if count >= MIN_REQUESTS_FOR_LONG_JOBS else []

    loop = draw_request(chance, "region", min(len(YEARS), math.ceil(SCRIPT_SHARE * count)))
    loop = replace(loop, at_s=chance.uniform(0, day_s / 2), role="script")
    day.append([replace(loop, years=range(year, year + 1)) for year in loop.years])

    # The other requests make up the shares of the kinds.
    drawn = collections.Counter(request.area.kind for series in day for request in series)
    kinds = [
        kind
        for kind, share in KIND_SHARES.items()
        for _ in range(drawn[kind], round(share * count))
    ]
    chance.shuffle(kinds)
    times = [("burst", at_s, burst_s) for at_s in bursts_s] * round(BURST_SHARE * count)
    repeats = round(REPEAT_SHARE * count)
    times += [("single", 0, day_s)] * (len(kinds) - len(times) - repeats)
    requests = []
    for role, start_s, length_s in times:
        request = make_some_unusual(chance, draw_request(chance, kinds.pop()))
        requests.append(replace(request, at_s=start_s + chance.uniform(0, length_s), role=role))
    requests.sort(key=lambda request: request.at_s)
    for kind in kinds:
        # Of the earlier half, so that the answer is known by now.
        earlier = requests[: len(requests) // 2]
        first = chance.choice([one for one in earlier if one.area.kind == kind] or earlier)
        day.append(
            [replace(first, user=chance.choice(USERS), at_s=REPEATS_AT * day_s, role="repeat")]
        )
    return day + [[request] for request in requests], bursts_s[-1] + burst_s / 2
