"""A lower bound on the p95 slowdown of any scheduling order, even an offline one.

A request is its time of arrival and its time alone. It is late if it waits more than `limit` times
that. One that is given up as late costs the others nothing, so this errs on the low side.
"""

import functools

Requests = tuple[tuple[float, float], ...]


def busy_periods(requests: Requests) -> list[Requests]:
    """The busy periods, in which the cluster is never idle. They are independent of each other."""
    found, free_at = [], 0
    for at, size in requests:
        if at >= free_at:
            found.append([])
        found[-1].append((at, size))
        free_at = max(free_at, at) + size
    return [tuple(period) for period in found]


def overloaded_sets(period: Requests, limit: float):
    """Sets of requests that cannot all be on time. Without one, earliest deadline first works."""
    for first, (now, _) in enumerate(period):
        by_deadline = sorted(period[first:], key=lambda it: it[0] + limit * it[1])
        for count, (at, size) in enumerate(by_deadline, 1):
            if (now := now + size) > at + limit * size:
                yield by_deadline[:count]
                break


@functools.cache
def fewest_late(period: Requests, limit: float, most: int) -> int:
    """The fewest requests that must be late, counted only up to `most` + 1."""
    overloaded = min(overloaded_sets(period, limit), key=len, default=None)
    if overloaded is None or most == 0:
        return int(overloaded is not None)
    rests = (tuple(it for it in period if it != late) for late in overloaded)
    return 1 + min(late_in_all(rest, limit, most - 1) for rest in rests)


def late_in_all(requests: Requests, limit: float, most: int) -> int:
    late = 0
    for period in busy_periods(requests):
        if (late := late + fewest_late(period, limit, most - late)) > most:
            break
    return late


def least_p95(requests: list[tuple[float, float]]) -> float:
    spared = len(requests) - 1 - int(0.95 * (len(requests) - 1))
    missed, met = 1, 9
    while met - missed > 0.01:
        limit = (missed + met) / 2
        is_met = late_in_all(tuple(requests), limit, spared) <= spared
        missed, met = (missed, limit) if is_met else (limit, met)
    fewest_late.cache_clear()
    return missed
