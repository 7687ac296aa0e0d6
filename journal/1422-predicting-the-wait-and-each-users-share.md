# 1422: Predicting a request's wait, and measuring each user's share

Subsystem: Scheduling and sharing a cluster

## The problem

`plan --cluster` gave no time, and its costs were for a node that the cluster did not have. Nothing showed who used the cluster.

## Options for the speed

Only the last was built.

- **Work over a finished job's wall time.** On a busy day that includes the time in which the job gave way, so the queue would count twice.
- **Work over busy core seconds,** which the queue already measures. It leaves out waiting for the store, the usual limit.
- **Work over service time.** A node works for its first attempt by priority. Each second is divided among the jobs by the threads that they have.
  A job alone gets its wall time, whatever limits it. The same count, by user, is the share.

Speed depends on the source, the kind of shuffle and the size, so a request is scaled from the nearest of the last 100 jobs in those three.
Jobs with less work left go first, and longer ones add at most the share that ageing gives them. Sub-shuffles that are cached, or that precomputed statistics hold, count as nothing.

The client plans the request, and sends only a size and some hashes. So a user's plan never runs under the scheduler's lock.

## Predicted and real waits

Four one-thread nodes on four cores of their own, synthetic years of 150 x 300, a development build. One run of each, in this order.

| Request | Years of the open jobs | Predicted, s | Real, s |
|---|---|---|---|
| p90 of 2 years | | unknown | 2.3 |
| p90 of 2 | | 2.2 | 2.1 |
| p90 of 6 | | 6.6 | 6.0 |
| mean of 2, the first mean | | 2.2 | 1.4 |
| mean of 4 | | 2.7 | 2.8 |
| p90 of 4 | 2, 3 | 9.0 | 8.3 |
| p90 of 2 | 30 | 2.2 | **3.8** |
| p90 of 4 | 30, 2 | 6.5 | 5.9 |

The model assumes that a long job gives way at once, and the worst row is one beside a long job. It also knows nothing of jobs that arrive later, of the local cache, or of
cached results that only contain the request. A new coordinator has no measurements.

## Who sees a share

The operator sees all shares, and users their own. `/metrics` still names nobody unless the request has a view key.
