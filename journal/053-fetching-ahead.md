# 053: Prefetching chunks, with a congestion window for each bucket

Subsystem: The shuffle, and its speed

## The problem

A reader fetched its chunks while it held a CPU permit, so a core waited for every round trip. A store 60 ms away cost 1.4 to 1.8 times
a near one, and 1% of requests stalled for 2 s cost 2.5 to 3.3 times. Simply fetching more at once overflows the link's queue
([journal 040](040-second-reads.md)).

## What was built (8f54408)

Fetching is a step of its own, which holds memory but no CPU permit. All of a node's requests to a bucket share one congestion window,
and a reader asks for as many more batches as fill it. A request that stalls is sent again (hedging), for at most 3% of requests.
Objects over 16 MiB are fetched in ranges of 8 MiB. "Slow down" cuts the window and is waited out.

## How large the window is

| Rule | Result |
|---|---|
| Rate times the shortest delay, as in BBR | Not built. Under a standing queue its estimate of the delay ratchets up. |
| Grow by one for each reply, and shrink by one while over 6 bodies a core are arriving (8f54408) | Replies come in bursts while the window opens, which looked like congestion. In a model with 200 ms of delay it took 19.6 s where the link needed 10. |
| The same, but ignore bursts until they last a round trip | It overshot, and then shrank for two round trips, to nothing. Never committed. |
| Lose the excess once for each round trip (c9539fc) | Under 12.5 s in that model. But see the next row. |
| Also shrink while the mean delay is four times the shortest, as in TCP Vegas | **Kept.** |

We had assumed that a request which waits for its reply loads no link. That is wrong for small objects: the whole reply stands in the
link's queue, so a queue looks like distance. `bench/narrow_link.py` showed it, with 16 nodes behind one link of 1.5 Gbit/s, on a very busy machine:

| Bytes sent by S3, over the input | Queue of 150 ms | Of 20 ms |
|---|---|---|
| 60cf308 | 1.046, 1.037, 1.038 | 1.234, 1.233 |
| Without the rule on delay | 1.106, 1.231, 1.098, 1.122 | 1.298, 1.263 |
| With it | 1.037, 1.072, 1.072, 1.016, 1.028 | 1.230, 1.216, 1.134 |

We guessed that the excess was retransmissions again. It was not: those fell from 2.9% of segments to 0.8%, and with the rule to 0.1%.
Nodes with large windows starved the others, whose reads the leader then found late and had repeated. **That still happens at times,**
probably because a node that starts while the queue stands never sees the true delay. Two of five runs pass 1.05. The rule for late reads
is one of those that are to be replaced by a single rule for stragglers.

## Measured

The main job on 7 GB of zstd, with 8 cores for the node and the others for S3, on a quiet machine. Three rounds in turn, of which the
third had a busy host. The last column is from another machine, whose host was somewhat busy, and has the rule on delay. Every answer was NumPy's. Seconds.

| Store | 60cf308 | c9539fc | 1410c94 |
|---|---|---|---|
| files | 6.85, 10.19, 6.25 | 5.14, 5.20, 7.57 | 5.25, 4.69, 4.87 |
| S3, near | 19.4, 16.7, 14.6 | 6.66, 6.31, 10.58 | 6.29, 5.30, 6.17 |
| 60 ms for each request | 28.0, 27.0, 26.4 | 7.02, 6.89, 12.02 | 6.78, 7.30, 7.11 |
| near, 1% of requests stalled for 2 s | 48.5, 45.2, 48.4 | 6.47, 6.34, 8.91 | 5.64, 5.72, 6.48 |
| 60 ms, and those stalls | | 6.65, 7.55, 9.97 | 6.71, 8.34, 7.39 |
| 60 ms, and stalls within bodies | | 7.32, 7.79, 13.15 | |
| 60 ms, and "slow down" above 2,000 requests a second (8.8 s at best) | | 10.41, 10.41, 12.83 | 10.48, 10.60, 10.59 |
| two objects of 1 GB decoded, near | | 2.32, 2.35, 3.59 | |
| the same at 60 ms, and 80 MB/s for each connection | | 2.91, 3.08, 4.73 | 2.91, 3.20, 3.24 |
| CPU s that S3 adds for each stored GB | 3.34, 1.90, 2.80 | 1.70, 1.22, 2.00 | 1.27, 0.76, 1.54 |
| CPU s that curl takes for each | 0.35, 0.42, 0.32 | 0.32, 0.42, 0.38 | 0.36 |

In medians at 1410c94, 60 ms costs 1.15 times a near store, where 1.25 is allowed. Stalls cost 0.93 times, and 1.20 with the delay too,
where 1.4 is allowed. **The second round alone passes both limits,** with 1.38 and 1.57. Its near run was the fastest of all. At c9539fc the
delay cost 1.05 to 1.14 times, so the rule on delay may cost some time; three runs on different machines do not settle that.

The proxy served 0.999 to 1.004 times the input. "Slow down" was sent 78 to 218 times in a job, and failed none. The two large objects
took 143 or 144 requests. S3 still costs two to four times curl's processor time at 1410c94, and a near S3 takes 1.27 times as long as files.

## Limits

Files are not fetched ahead, so a file system with a long delay is still waited for. No real S3 was tried.
