# 084: Estimating a job's cost for the queue

Subsystem: Scheduling and sharing a cluster

## The problem

One user could stop the others in two ways. A job with 42 MB of input and ten million result files, or 3,000 daily quantiles, was first in the queue and kept
every node. And twelve small jobs that waited for a slow bucket took every place, while the cores were idle. Each kept a job of half a second queued for over 30 s.
Both now let it pass: it took 0.6 to 0.7 s beside the first (0.4 s alone), and 2.7 s beside the second (1.5 s alone, on a busy machine).

## Work

A job's estimate now adds its result's bytes and files, and its requests. The three weights are guesses, which need only be right within a factor of a few.

No plan shows a slow codec or a slow DEST. So the estimate is also corrected by the core seconds that the job has used.

| Correction | |
|---|---|
| By a fixed speed of a core | Not built. On slower cores every running job would look longer than an equal one that has not begun, and each newcomer would displace it. |
| By all time, including waits for the store | Not built. A job that is held back would look ever longer. |
| **By the median speed of the last 15 jobs, and only beyond four times that** | Ordinary jobs keep their order. A job that is stuck in its finish looks longer the longer it takes. |

## Places

A store-bound attempt ([083](083-sharing-the-store.md)) takes a place on a node only from jobs that read the same store. That alone was not enough, in three ways that tests found:

- Eight jobs that find no gang end the search for all behind them. So the jobs of a store that is the limit now form a queue of their own.
- A job that waits for memory keeps it from all behind it. That now also holds only within that queue, even if the attempts that have the memory are behind the job.
- A thread that hangs in a file system kept its CPU permit, which only an earlier job could take over. It now gives it up once its attempt is found to be store-bound.

Still open: stalled jobs keep their memory. They leave a third of it, and a job that needs more waits. A slow folder holds back the rest of its bucket or mount while its reads go on.

## Long jobs, and waiting for another job

"Long" meant more than four sub-shuffles, so two years of three variables were long, and thirty years as a whole were short. It had two uses, and each now has its own measure:

- A job may not evict from the local caches if its decoded input is larger than all of them together.
- A job may take the last third of a node's space only if it has at most half the work of a running job that it competes with. No fixed size would suit both 4 nodes and 600.

A request for 0.01% of the grid waited for a global job that contained it, six times as long as it took alone. It now waits only if what that attempt has left is at most twice
its own cost: in chunks if the store is the limit, and otherwise mostly in selected elements. And a result is cached if it is small beside what was *read*, not what was selected.
