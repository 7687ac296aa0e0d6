# 014: Fair shares: the order of the queue

Subsystem: Scheduling and sharing a cluster

## The problem

A two-year request should wait at most 2.4 times its time alone at the slowest 5%, and 1.5 times beside a 45-year job, which must
still end. All figures here are from six one-thread nodes on 8 cores of a machine with other work on it (load average 30 to 190 on
32 cores), where the time alone itself moved by half. They show directions. They do not show that a target is met.

## The order

At first, jobs went by what their user would be served before they end: the job's remaining input, the user's shorter jobs, and a fading part of
past use. A job that has been passed over for long moves up (`priority.rs`). The order decides admission, and also whose batch each
node reads next. `bench/forty_users.py --scale quick --parts day` at 59796f6, 86 requests, one run of each, p50 and p95:

| | fair | first come, first served | ideal |
|---|---|---|---|
| 51 cold, times alone | 1.32, 3.56 | 1.06, 9.65 | 1.21, 3.75 |
| in flight at the kill, times alone | 1.99, 3.59 | 4.89, 15.0 | |
| 21 repeats, s | 0.11, 0.14 | 0.09, 0.14 | |
| the 45-year job, s | 28 | 18 | |

An earlier run of the fair order on a grid twice as wide (1dde2c7) gave 1.93 and 5.17 for cold requests.

## What no order can do

We expected the scheduler to decide whether 2.4 is met. Mostly the arrivals do. The *ideal* column is a model: long jobs cost nothing,
no node fails, and the whole cluster serves one short request at a time. Its p95 at the full scale and 50% load, median of 20 seeds:

| a user's requests in one sitting | 1 | 2 | 2 | 2 | 3 |
|---|---|---|---|---|---|
| the gap between them, in times alone | | 2 | 1 | 0.5 | 1 |
| p95, times alone | 2.1 | 3.1 | 3.4 | 4.0 | 4.1 |

Three equal requests that come together cannot all end within 2.4 times one. The benchmark keeps its bursts (2 and 1), prints the ideal
beside what it measures, and has `--burst 1` for arrivals without them.

## Beside a long job

Two runs of `--parts beside`, 8 requests each: p50 1.62 and p95 2.02, with throughput at 0.92 of the long job's alone (1dde2c7); 1.14
and 1.87, with 1.13 (48ef5ec). The long job goes on reading meanwhile, because a node gives it any turn that the short job is not waiting
for. Two remedies were tried and not committed. Input chunks that the long job read during a request of 17,544, five runs each:

| | least | median | most |
|---|---|---|---|
| as it is | 66 | 3,836 | 18,560 |
| twice as many batches on order | 4,426 | 7,420 | 17,806 |
| no turn while a better job has frames under way | 2,622 | 5,394 | 9,706 |

The noise is larger than the differences. The last looks like the one to try again on quiet machines.

## A long queue

Every round of the first scheduler looked at every node for every job. Now it seeks no gang behind the eighth job that found none,
and a queued job costs a few look-ups. The real cost lay elsewhere, and only `bench/scenarios.py --only long_queue` showed it: each
job's plan held its source's whole time coordinate.

| 2,000 queued jobs | coordinator's CPU | its memory |
|---|---|---|
| 500-year sources, at 54be8ba | 6.4% of a core | 67,060 MiB |
| 45-year sources, evenly spaced times kept as a first and a step (59796f6) | 4.9-6.1% | 65, 66 and 66 MiB in three fillings |

A source with uneven times still costs 8 bytes a step for each open job.

## The full day, on VMs

One run for each way of queueing, side by side, just before 21ed671. Each had 16 one-thread nodes on four 4-core VMs; both shared
one 2-core VM for S3 and the drivers. 213 requests from 40 users at 50% load, 11 of them cancelled, and one node killed at the peak.
A cold request takes 5.1 to 6.5 s alone. **The check of the answers did not finish:** it had found nothing wrong when we stopped it,
after seven and five minutes.

| p50, p95 | fair | first come, first served | target |
|---|---|---|---|
| cold, times alone (120) | 1.34, **3.91** | 1.67, 14.42 | p95 2.4: missed. An ideal cluster gives 1.18, 3.30. |
| in flight at the kill, times alone (6) | 6.39, 8.73 | 4.05, 5.06 | |
| repeat, seconds (73) | 1.36, **2.27** | 1.54, 30.43 | under 1: missed. Fair shares read no input. |
| cold beside 45 years, times alone | 1.27, **1.52** (8) | 20.3 (1) | 1.5: the median meets it, and p95 just misses. |
| throughput beside 45 years | 1.06 | 0.97 | at least 0.9 |

A repeat takes 0.1 s on a file system. Here it copies some 300 files through one small S3 server, one node to a year, and took 1.2 s
even on an idle cluster. Requests in flight at the kill fared worse under fair shares; the next section says why.

## It was the order, and not the kill

We suspected the time to notice the loss, or the second read. But `bench/queue_model.py`, in which no node fails and no time is lost,
gives nearly the same figures for that day: 3.88 for cold requests, and 6.14 and 8.69 at the peak. Among equal jobs any handicap
loses to every newcomer. So a user's second request, or the first of one who had just been served, waited until the rush was over.

| In the model, times alone | cold p95 | at the peak | cold p95, median of 100 days |
|---|---|---|---|
| first come, first served | 17.32 | 5.60, 8.28 | 19.60 |
| the same, but long jobs last | 3.52 | 4.29, 6.12 | 3.42 |
| least left first | 3.14 | 4.47, 5.18 | 3.32 |
| fair, as it was | 3.88 | 6.14, 8.69 | 3.78 |
| **fair, beyond an allowance of four sub-shuffles (42ebf17)** | 3.14 | 4.47, 5.18 | 3.32 |

No order that we tried comes near 2.4 with these bursts. Nor would shared reads: 100 of the 120 cold requests have a variable to themselves.

## The full day again, with every answer checked

Sixteen one-thread nodes on 8 cores, at high priority, with CLUSTER and results in memory. **Other work kept the machine at a load
of 100 to 250 on 32 cores**, and its speed moved. One run of each; p50 and p95. Answers are now checked as they come, in other processes.

| | fair (5d518eb) | first come (5d518eb) | fair, `--burst 1` (94aa875) | fair, a smaller grid (68d1128) |
|---|---|---|---|---|
| cold, times alone | 1.20, 4.00 | 1.93, 20.89 | 1.21, 2.19 | 1.82, 6.98 |
| in flight at the kill, times alone | 4.26, 5.54 | 3.69, 5.22 | 2.16, 2.54 | 7.80, 10.59 |
| repeat, s | 0.36, 0.64 | 0.47, 0.89 | 0.12, 0.74 | 0.33, 0.63 |
| cold with no company, times alone | 0.93, 1.10 | 1.08, 1.47 | 1.03, 1.20 | 1.19, 1.60 |
| the 90th percentile alone, s | 7.99 | 8.13 | 7.41 | 3.39 |
| answers checked | 223 | 223 | 223 | 223 |

The peak came down to the model's, but the cold p95 did not. The slowest requests showed two things that the model lacks. A request with
a leap year is 0.14% longer, and so lost to every newcomer without one. And a region counted as the whole globe, since its chunks are read
whole. Since 68d1128 jobs within 3% are equals, and work is the mean of what is read and what is selected.

**What that gains has not been measured.** In the last column the peak's requests ended in the intended order. But from about a third of the
way through the day even lone requests took 1.5 to 2 times their time alone, which makes the load far more than 50%. The model gives 1.93 and 6.57 for a
cluster that is 1.4 times slower. The first-come run, on other cores and an older build, also seemed slow in those minutes, so we blame the
machine; it is not proved.

The same day at 2a284b7, on 16 cores, with the machine quiet after the first five minutes and 3.2 s alone: cold requests 1.36 and 3.79
(ideal 1.18 and 3.30), those with no company 1.03 and 1.19, at the kill 4.84 and 5.49 (ideal 4.28 and 5.32), repeats 0.22 and 0.36 s.
All 250 answers were right. So the 6.98 did not come back, and the new order's gain is within the noise.

Beside 45 years, on the same machine. The S3 server had two of the 8 cores to itself only in the last column:

| | files (080f9c2) | S3 (080f9c2) | S3 (68d1128) |
|---|---|---|---|
| cold, times alone | 1.12, 1.17 | 1.31, 1.50 | 1.23, 1.33 |
| repeat, s | 0.70, 1.09 | 2.55, 2.81 | 0.52, 0.93 |
| repeat on the idle cluster, s | 0.11, 0.11 | 0.28, 0.33 | 0.25, 0.27 |
| throughput | 1.01 | 1.02 | 1.03 |
| the 90th percentile alone, s | 7.07 | 7.13 | 6.4 |

## Once other jobs wait for the finish

[035](035-the-slowest-twentieth.md) found where the engine lost time to the model. The full day again, with the code of b2bb5b8 less the
split of the reader (4d65c73). One run of each, side by side, each with 16 nodes on 8 cores of its own. Other work kept the load at 30 to 250.

| p50, p95 | fair | first come | target |
|---|---|---|---|
| cold, times alone (120) | 1.01, **3.00** | 1.03, 13.23 | p95 2.4: missed |
| the slowest cold request | 3.71 | | |
| in flight at the kill, times alone | 3.46, 3.70 (5) | 3.96, 5.37 (6) | |
| repeat, s (73); none read any input | 0.31, 0.70 | 0.31, 0.70 | under 1 |
| cold with no company, times alone | 0.94, 1.11 | 0.87, 1.03 | |
| cold beside 45 years, times alone (8) | 0.93, 1.23 | | 1.5 |
| repeat beside 45 years, s (8) | 0.91, **1.11** | | under 1: missed, and not traced |
| throughput beside 45 years | 1.04 | | at least 0.9 |
| the 90th percentile alone, s | 8.14 | 7.76 | |
| answers checked, all right | 249 | 223 | |

**The machine flatters these figures.** The times alone were taken while it was busiest. The last twelve requests with no company took only
0.62 to 0.70 of that, so the real load was under 50%. That is how 3.00 can be less than the model's 3.14. What the change itself gained is
better seen in 035's alternating runs. On a steady machine we expect about the model's figure, but have not measured it.
