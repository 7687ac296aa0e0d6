"""The forty users' requests and their times. The unit of time is one two-year request run alone."""

import itertools
import random
from dataclasses import dataclass, replace

YEARS = range(1980, 2025)
USERS = [f"user{number:02}" for number in range(40)]
LOAD = 0.5
MEAN_GAP_IN_BURST = 1


@dataclass(frozen=True)
class Kind:
    """A quantile, over the northernmost share of the globe."""

    name: str
    quantile: float
    share: float

    def rows(self, of: int) -> int:
        return round(of * self.share)


KINDS = (Kind("p90", 0.9, 1), Kind("p90 north", 0.9, 0.75), Kind("p95", 0.95, 1))


@dataclass(frozen=True)
class Request:
    variable: int
    kind: Kind
    years: range
    user: str = USERS[0]
    at: float = 0
    cancel_after: float | None = None

    @property
    def is_long(self) -> bool:
        return len(self.years) > 2

    @property
    def sub_shuffles(self) -> set:
        return {(self.variable, self.kind, year) for year in self.years}


def skewed(chance: random.Random, choices, exponent=1.5):
    """A random choice in which the first items are by far the likeliest."""
    weights = [rank**-exponent for rank in range(1, len(choices) + 1)]
    return chance.choices(choices, weights)[0]


def two_years(chance: random.Random, variable: int) -> Request:
    last = skewed(chance, YEARS[:0:-1])
    return Request(variable, skewed(chance, KINDS), range(last - 1, last + 1))


def draw(seed: int, cold: int, mean_burst: float, cold_per_long=50) -> list[Request]:
    """A day's requests, in order. All share variable 0, and each cold request has its own."""
    chance, variables = random.Random(seed), itertools.count(1)
    requests = [two_years(chance, 0) for _ in range(cold)]
    requests += [two_years(chance, next(variables)) for _ in range(cold)]
    requests += [
        replace(two_years(chance, next(variables)), cancel_after=chance.uniform(0.1, 0.8))
        for _ in range(cold // 10)
    ]
    long = max(1, cold // cold_per_long)
    requests += [Request(next(variables), KINDS[0], YEARS) for _ in range(long)]
    requests.append(Request(next(variables), KINDS[0], YEARS, cancel_after=cold / 16))
    chance.shuffle(requests)

    duration = sum(work(requests)) / LOAD
    waiting, timed = iter(requests), []
    users = itertools.cycle(chance.sample(USERS, len(USERS)))
    for first in waiting:
        user, at = next(users), chance.uniform(0, duration)
        rest = itertools.takewhile(lambda _: chance.random() > 1 / mean_burst, itertools.count())
        for request in [first, *itertools.islice(waiting, len(list(rest)))]:
            timed.append(replace(request, user=user, at=at))
            at += chance.expovariate(1 / MEAN_GAP_IN_BURST)
    return sorted(timed, key=lambda request: request.at)


def work(requests: list[Request]) -> list[float]:
    """What each request adds to the work of those before it."""
    computed, added = set(), []
    for request in requests:
        new = request.sub_shuffles - computed
        computed |= new
        added.append(request.cancel_after or len(new) / 2)
    return added


def ideal_ends(requests: list[Request]) -> dict[int, float]:
    """When the short requests would end if long jobs cost nothing, no node failed, and the whole
    cluster served one at a time. For equal requests no other order has a shorter longest wait."""
    free_at, ends = 0, {}
    for number, (request, added) in enumerate(zip(requests, work(requests), strict=True)):
        if added and not request.is_long:
            free_at = ends[number] = max(free_at, request.at) + added
    return ends


def peak(requests: list[Request]) -> float:
    """The busiest moment, leaving the first fifth of the day to arrange a kill in."""
    ends = ideal_ends(requests)
    moments = (r.at + 0.1 for r in requests if r.at > requests[-1].at / 5)
    return max(moments, key=lambda t: sum(requests[n].at < t < end for n, end in ends.items()))
