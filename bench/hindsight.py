"""The least p95 that any order could give, even one that knew the whole day beforehand.

A request is its time of arrival and its time alone. It is late if it waits more than `limit` times
that. One that is given up as late costs the others nothing, so this errs on the low side.
"""

import functools

Requests = tuple[tuple[float, float], ...]


def rushes(requests: Requests) -> list[Requests]:
    """The stretches in which the cluster is never idle. None bears on another."""
    found, free_at = [], 0
    for at, size in requests:
        if at >= free_at:
            found.append([])
        found[-1].append((at, size))
        free_at = max(free_at, at) + size
    return [tuple(rush) for rush in found]


def crowds(rush: Requests, limit: float):
    """Sets of requests that cannot all be on time. If there is none, an order by deadline works."""
    for first, (now, _) in enumerate(rush):
        by_deadline = sorted(rush[first:], key=lambda it: it[0] + limit * it[1])
        for count, (at, size) in enumerate(by_deadline, 1):
            if (now := now + size) > at + limit * size:
                yield by_deadline[:count]
                break


@functools.cache
def fewest_late(rush: Requests, limit: float, most: int) -> int:
    """Counts no further than one more than `most`."""
    crowd = min(crowds(rush, limit), key=len, default=None)
    if crowd is None or most == 0:
        return int(crowd is not None)
    rests = (tuple(it for it in rush if it != late) for late in crowd)
    return 1 + min(late_in_all(rest, limit, most - 1) for rest in rests)


def late_in_all(requests: Requests, limit: float, most: int) -> int:
    late = 0
    for rush in rushes(requests):
        if (late := late + fewest_late(rush, limit, most - late)) > most:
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
