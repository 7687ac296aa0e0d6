# 1302: Pacing a wide gang: four designs on 255 machines

Subsystem: The shuffle, and its speed

Status: partly superseded by [1700](1700-the-tail-of-a-wide-gang.md)

Supersedes the pacing of 039 and 150. The questions are in [1300](1300-roofline-of-the-wide-gang.md).

## The problem

With [the log](1301-the-readers-log.md), a reader need not wait for any owner. But whatever it reads before the first bounds exist travels unfiltered, and on these machines the wire costs cycles.

## What was tried

255 VMs of one core and 3 GiB, a p90 of 8 GB for each, builds without LTO. Each figure is one run, with its answer checked. "Cold" is the first job of new processes.

| Design | Cold, s | Warm, s | Sent |
|---|---|---|---|
| 1d1c6d4b | 43.7 | 37.5 | 14.1% |
| The log, and no wait for the first bounds | 42.8 | 36.3 | 12.5% |
| The log, with blocks filtered when they leave (e10eebf66) | 61.1 | 35.8 | 11.7 to 12.6% |
| The log, and a wait for the first bounds of most owners (785a8d8a5) | 74.4, with 1.97 reads | 41.7 | 10.8% |
| A wait for all owners, and a limit on the slowest one's lag (3c6c27e47), with 1400 to 1402 | 65.2, with 1.97 reads | 35.7 | 9.2% |
| **A wait for most owners,** with 1400 to 1402 and the bias of 1301 mended (153c90d99); other machines | 52.4 | 39.6 | 9.7% |

Sixteen machines took 21.5 s cold and 18.0 s warm. So a machine of the wide gang still has 46 to 51% of its rate in a narrow one. The target was 85%.

**No design is faster than another by more than the noise at this size.** I had expected filtering on leaving to win. It writes every early chunk to the log unfiltered, and reads it back,
which cost as much as the wait that it saved. It also needs the most code. Waiting sends the least, so it stayed.

| A full-size year; 1d1c6d4b took 188 s | Seconds | Sent | |
|---|---|---|---|
| 785a8d8a5 | 159 | 9.9% | Reading ended at 110 s. All then waited 27 s for one slow reader ([1320](1320-recovery-without-a-barrier.md)). |
| 3c6c27e47 | over 200; stopped | | Cores stood idle behind the slowest owner, so the limit went again. |
| 153c90d99 | never ended | | Periodic checkpoints filled the store ([1340](1340-checkpoints-hand-over-and-drain.md)). |
| 153c90d99, cold, with checkpoints put off; other machines | 188 | 8.9% | Reading ended at 164 s. |

The target was 100 s. Why the last run was slower than the first is not known. Owners then pruned more eagerly than they do now, and the machines may have been slower.

A mean of 8 GB each took 24.7 s and sent 2.9%, where 1d1c6d4b took 97 s and sent 56% ([1380](1380-packed-partial-aggregates.md)).

## A release build

dafa0247 with default settings, on 255 new machines. One run each, with equal and checked answers.

| | Seconds | Read | Sent |
|---|---|---|---|
| 8 GB each, cold and warm | 45.7, 35.6 | 1.00 | 9.5%, 9.7% |
| The same on 16 of them | 23.5, 19.7 | 1.00 | 6.7% |
| A full-size year | **196** | 1.00 | 8.9% |
| The same, with 13 nodes killed after about 95 s | 221: **1.13 times** | **1.10** | 9.5% |

So LTO was not the cause, and **the full-size year is no faster than at 1d1c6d4b,** which took 188 s on other machines. A machine of the wide gang has 55% of its rate in a narrow one.

**Reading ended after about 125 s, and the job took 70 s more.** Of those, 16.5 s count as committing. Before, 24 s followed the last read. For the last 65 s the cores were 3 to 7% busy, which suggests one slow owner. The cause was not found, and is the first thing to look at.
The start is still slow too: 20% of the input took 50 s.

## What is left

- The network takes about half of each core.
- A few slow machines add a tail of 7 to 15 s, and the commit 4.5 s.
