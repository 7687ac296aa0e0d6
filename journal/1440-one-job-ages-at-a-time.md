# 1440: One job ages at a time, so aged work has a bounded share

Subsystem: Scheduling and sharing a cluster

Supersedes the ageing of [065](065-the-coordinator-in-parts.md). Places, and three of them for each user, stay.

**Problem.** Ageing was limited for each user, and not in total. Every long job became overdue after 16 years of service to others, and each then took a year, which aged the rest further.
With 40 users' 45-year jobs open, a two-year job waited for 70 of their years, and with 120 jobs for 200. With 1,990 jobs on two nodes, it had not begun after 25 s.

| Option | |
|---|---|
| Give the oldest job every 17th sub-shuffle outright | Not built. Each turn would come at a short job's cost if one is running, although the gaps between short jobs usually suffice. |
| Divide the rate of ageing by the number of jobs | Not built. The mean share is bounded, but jobs that came together become overdue together. |
| **Only one job ages, round-robin** | Chosen (56d64ab58). It passes the other long jobs first, and a short one only if it finds no gap. |

A turn ends when its job has had a sixteenth of what others got meanwhile. It used to end after one sub-shuffle, which for a reduction of 30 years as a whole is 30 years.
Only work beyond the job's earlier best counts, so a turn gives net progress after a preemption. A job that cannot use the head of the queue loses the turn after as long again as it took to get there, or it would starve the others.
Progress is counted as it is read, since a mean delivers much later, and cached input counts a fifth, as it does in the order.

| Years of others that a two-year job waited for, on six nodes | 1 user, 40 jobs | 40 users, 40 jobs | 40 users, 120 jobs |
|---|---|---|---|
| 0.6.0 | | 70 | 200 |
| 56d64ab58, two jobs each | 1, 1 | 2, 2 | 2, 2 |

**Two faults that only a busy day showed** ([1442](1442-harder-days.md)), both mended in 39d0a2bf8:

- With precomputing, an aged job often only waits for another job's years. It was never charged, so it kept its turn and lent it to one year after another: a two-year request waited 21 times its time alone. Work now counts for the job in whose place it runs.
- The job rose linearly, by four times what others were served. So it passed the short jobs about one year after the first long one, and nearly every turn came at their cost. Its weight now halves with every three sub-shuffles.

**Cost.** Long jobs now finish nearly one after another, shortest first. Their total throughput is the same, but with N of them each is sure of only one turn in N.

**Submissions.** We guessed that the scheduler's passes over 2,000 jobs delayed them. They did not: a submission took 0.35 s with 1,800 open, as with 200.
But 2,000 was the limit on open jobs, so the next one had to wait until some job ended. The limit is now 4,000, of which half is still reserved. The limit on the plans' memory stays, and binds first below about 2 GiB a node.
With 2,038 jobs open on two nodes of a busy machine, a submission took 0.5 s, and three two-year jobs each queued for 0.04 s and ended within 0.5 s.
