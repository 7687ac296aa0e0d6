"""A queueing model of the forty users' day, without overheads or faults, under several orders.

It serves one sub-shuffle at a time, with preemption, so it shows the cost of the order alone.
"fair" has the rules of the coordinator's `FairQueue`, with bytes counted
in whole years. The other orders are those that it was compared with (journals 035 and 065).
"""

import argparse
import collections
import dataclasses
import functools
import itertools
import random
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from bench.sharing import workload
from bench.sharing.hindsight import least_p95

STEP_YEARS = 0.04
AGEING_RATE, AGEING_DELAY, MAX_AGEING_JOBS_PER_USER = 4, 16, 3
USAGE_WEIGHT, USAGE_HALF_LIFE = 0.25, 16
FLOODER = "flooder"
MIXED_SIZES = (0.25, 0.5, 1, 1, 1, 2.25)


@dataclasses.dataclass(eq=False)
class Job:
    number: int
    request: workload.Request
    served_at: float
    left: float = 0
    ahead: float = 0
    """What its user's shorter jobs have left, and what counts of the user's past."""
    passed_over: float = 0
    ageing_since: tuple[float, int] | None = None
    """The years served, and the model's step, when it became one of its user's oldest jobs."""
    age: float = 0
    waited: float = 0

    @property
    def size(self) -> float:
        return len(self.request.years) * self.request.kind.share


def fair(job: Job) -> tuple[float, float]:
    """Shortest remaining processing time (SRPT) first. Only a user's oldest few jobs age."""
    overdue = max(0, job.age - AGEING_DELAY * job.request.kind.share)
    return job.left - AGEING_RATE * overdue, job.ageing_since[1] if job.ageing_since else np.inf


def usage_penalty(job: Job, free_years: float) -> float:
    """The order before journal 065: a user's other jobs and past usage count against a job."""
    year = job.request.kind.share
    penalty = max(0, job.ahead - free_years * year)
    return job.left + penalty - AGEING_RATE * max(0, job.passed_over - AGEING_DELAY * year)


def least(cost, **settings):
    return functools.partial(min, key=functools.partial(cost, **settings))


def most_on_time(jobs: list[Job], limit: float) -> Job:
    """The Moore-Hodgson algorithm: earliest deadline first, and whenever a job would be late, the
    longest so far is deferred. Long jobs have no deadline.
    """
    on_time = []
    short = (job for job in jobs if not job.request.is_long)
    for job in sorted(short, key=lambda job: limit * job.size - job.waited):
        on_time.append(job)
        if job.waited + sum(it.left for it in on_time) > limit * job.size:
            on_time.remove(max(reversed(on_time), key=lambda it: it.left))
    return on_time[0] if on_time else min(jobs, key=lambda job: job.left)


ORDERS = {
    "first come, first served": least(lambda job: 0),
    "the same, but long jobs last": least(lambda job: job.request.is_long),
    "least left first": least(lambda job: job.left),
    "least left times size first": least(lambda job: job.left * job.size),
    "greatest slowdown first": least(lambda job: -(job.waited + job.left) / job.size),
    **{f"most within {it}": functools.partial(most_on_time, limit=it) for it in (2.4, 3, 3.3)},
    "usage penalty, no free years": least(usage_penalty, free_years=0),
    "usage penalty": least(usage_penalty, free_years=4),
    "fair": least(fair),
}


def first_in_line(jobs: list[Job], order, usage: dict, served: float, step: int) -> Job:
    open_jobs = collections.Counter()
    for job in jobs:
        open_jobs[job.request.user] += 1
        if open_jobs[job.request.user] <= MAX_AGEING_JOBS_PER_USER:
            job.ageing_since = job.ageing_since or (served, step)
            job.age = served - max(job.served_at, job.ageing_since[0])
    ahead = {user: USAGE_WEIGHT * used for user, used in usage.items()}
    for job in sorted(jobs, key=lambda job: job.left):
        job.ahead, job.passed_over = ahead.get(job.request.user, 0), served - job.served_at
        ahead[job.request.user] = job.ahead + job.left
    return order(jobs)


def play(requests: list[workload.Request], order) -> dict[int, float]:
    """When each request ends."""
    coming, jobs, ends = list(enumerate(requests)), [], {}
    now, served, usage, steps = 0, 0, {}, itertools.count()
    unread = {part: r.kind.share for r in requests for part in r.sub_shuffles}
    while coming or jobs:
        now = now if jobs else max(now, coming[0][1].at)
        while coming and coming[0][1].at <= now:
            jobs.append(Job(*coming.pop(0), served))
        for job in jobs:
            job.left = sum(unread[part] for part in job.request.sub_shuffles)
            job.waited = 2 * (now - job.request.at)
            if not job.left or now > job.request.at + (job.request.cancel_after or np.inf):
                ends[job.number] = now
        if not (jobs := [job for job in jobs if job.number not in ends]):
            continue
        job = first_in_line(jobs, order, usage, served, next(steps))
        part = min((it for it in job.request.sub_shuffles if unread[it]), key=lambda it: it[-1])
        step = min(unread[part], STEP_YEARS)
        unread[part] -= step
        now += step / 2
        if not unread[part]:
            year, user = job.request.kind.share, job.request.user
            job.served_at = served = served + year
            usage = {name: used * 0.5 ** (1 / USAGE_HALF_LIFE) for name, used in usage.items()}
            usage[user] = usage.get(user, 0) + year
    return ends


def with_flood(requests: list[workload.Request], share: float) -> list[workload.Request]:
    """Adds 30 requests that one more user makes at once, each `share` times the usual size."""
    model = requests[len(requests) // 4]
    kind = dataclasses.replace(model.kind, share=share)
    flood = [
        dataclasses.replace(
            model, user=FLOODER, kind=kind, variable=-n, years=range(2), cancel_after=None
        )
        for n in range(1, 31)
    ]
    return sorted(requests + flood, key=lambda request: request.at)


def a_day(options, seed: int) -> list[workload.Request]:
    requests = workload.draw(seed, 100, options.burst, options.cold_per_long)
    if options.flood:
        requests = with_flood(requests, options.flood)
    chance = random.Random(seed)

    def resized(request):
        if not (options.mixed and request.variable) or request.is_long:
            return request
        share = request.kind.share * chance.choice(MIXED_SIZES)
        return dataclasses.replace(request, kind=dataclasses.replace(request.kind, share=share))

    return [resized(request) for request in requests]


def cold(requests: list[workload.Request]) -> dict[int, workload.Request]:
    numbered = enumerate(zip(requests, workload.work(requests), strict=True))
    uncached = {n: it for n, (it, work) in numbered if work == 1 and it.cancel_after is None}
    return {n: it for n, it in uncached.items() if it.user != FLOODER}


def figures(order: str, requests: list[workload.Request]) -> list[float]:
    ends = play(requests, ORDERS[order])
    slowdowns = [(ends[n] - it.at) / it.kind.share for n, it in cold(requests).items()]
    return [*np.percentile(slowdowns, [50, 95, 99, 100]), np.mean(slowdowns)]


def bound(requests: list[workload.Request]) -> list[float]:
    return [np.nan, least_p95([(it.at, it.kind.share) for it in cold(requests).values()])]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--burst", type=float, default=2)
    parser.add_argument("--cold-per-long", type=int, default=50, help="for each 45-year job")
    parser.add_argument("--mixed", action="store_true", help=f"sizes of {MIXED_SIZES}")
    parser.add_argument("--bound", action="store_true", help="also what hindsight gives; slow")
    parser.add_argument("--flood", type=float, help="add one user's burst of jobs of this size")
    parser.add_argument("--orders", nargs="+", choices=ORDERS, default=ORDERS)
    parser.add_argument("--seeds", type=int, default=100)
    options = parser.parse_args()
    days = [a_day(options, seed) for seed in range(1, options.seeds + 1)]
    rows = {order: functools.partial(figures, order) for order in options.orders}
    if options.bound:
        rows["no order is better than"] = bound
    print(f"{'cold p50, p95, p99, max, mean':31}{'seed 1':32}{'median of all seeds':32}mean p95")
    with ProcessPoolExecutor() as pool:
        for name, row in rows.items():
            found = np.array(list(pool.map(row, days)))
            both = (" ".join(f"{x:5.2f}" for x in it) for it in (found[0], np.median(found, 0)))
            print(f"{name:30}", *(f"{it:31}" for it in both), f"{found[:, 1].mean():5.2f}")


if __name__ == "__main__":
    main()
