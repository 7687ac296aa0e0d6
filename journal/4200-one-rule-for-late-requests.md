# 4200: One rule for late requests and slow bodies

Subsystem: Slow, silent and unreachable stores

## The problem

A job waits for its slowest request. With 1% of the bodies arriving at 150 kB/s, a job of 4.3 s took 59 s. With 5% of the answers late by 2 to 20 s, it took up to 42 s.
A read was hedged if its answer did not begin, or if its body had a gap. A steady slow body had neither. Hedges were limited to 3% of the requests, however well they worked.

## The rule

**A request, or the rest of it, is sent again when that is expected to finish sooner.** For each step (an answer's start, a body, a listing, a put, and so on) and each size class, a bucket remembers the last 32 times.
The *limit* is 100 ms plus the larger of Tukey's outer fence and twice the upper quartile.

- A request that shows no progress is repeated once it has passed its limit.
- A body is repeated if its rest, at its present speed, would take longer than the limit of a new request for that rest. A gap is a speed of zero, so the rule for gaps is gone.
- The old body is read on until the new one begins, and stays if that fails or has another version. Before, a gap made a server without ranges fail the read.
- The repeat takes over the old request's place in the window. Before, it went to the back of the queue.

**The budget is in bytes.** A request counts as 1 MiB plus what it sends, and earns 3% of that. A repeat that wins gets three quarters back, since it was no waste.
In an overloaded store the first copy wins, so the 3% hold. Where tails are independent the repeat wins, and up to 12% may be late.

## Options

Only the last row was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Keep mean plus four deviations (RFC 6298) | One slow body of 55 s among bodies of 0.8 s raises the limit to a minute, and hides the next one |
| One estimate of speed for all sizes | A body of 100 bytes arrives with its headers, at an infinite speed. Beside such reads every range of 8 MB would look slow |
| A body is late once a younger one has overtaken it (RACK) | That takes a whole body's time, which is a fifth of the job above |
| Compare a body only with those beside it | The last body of a job has none |
| Raise the 3% | It would also raise the load on a store that is slow from overload |
| **Quartiles by step and size, with two vetoes** | Chosen |

The vetoes keep a calm store from drawing more requests when everything slows down together. A body is not late while it gets a quarter of what the average body gets.
And the limit is at least twice the newest time, because a burst of writes builds a queue before the quartile shows it.

`trickle.rs` stays. It is no hedge but a deadline: it ends a server that sends under 70 bytes a second on every connection, listings included.

## Measured

`python -m bench.stores.tails OLD NEW --repeats 3`, in turns, with every answer checked. The old build is optimised and the new one is not. The machine had a load of 60 to 130 on 32 cores; "narrow" ran on four quiet ones.
Each fault meets one of the changes, so a row is that change by itself. Seconds:

| Store | Before | After | Median over the calm store's |
|---|---|---|---|
| Wide, calm | 6.6, 6.3, 7.9 | 6.8, 6.4, 7.1 | 385 requests after, and 387 to 393 before |
| 5% refused ([4201](4201-refusals-that-come-at-any-rate.md)) | 9.8, 13.0, 11.4 | 7.9, 6.8, 7.1 | 1.72 to 1.05 |
| 1% of the bodies slow | 12.0, 33.3, 11.7 | 6.8, 7.3, 7.2 | 1.74 to 1.04 |
| 5% of the reads 8 s late | 23.1, 23.9, 28.3 | 7.9, 9.2, 7.8 | 3.60 to 1.17 |
| Narrow, calm | 10.3, 10.5, 10.5 | 10.5, 10.3, 10.5 | 5,939 to 5,943 requests in both |
| 1% of the writes 8 s late ([4202](4202-late-writes.md)) | 57.8, 41.9, 57.9 | 12.8, 29.0, 20.5 | 5.5 to **1.95** |
| A quarter of the links slow ([4203](4203-slow-links-and-the-last-batches.md)) | 14.5, 14.4, 18.9 | 10.4, 14.2, 10.5 | 1.38 to 1.00 |
| A limit of 400 requests a second (one run) | 12.1, with 772 refused | 12.5, with 457 | |

With chunks of 67 MB, in one run each: 5.4 s calm, 7.0 s with six slow bodies, and 6.9 s with 55 late answers.

**A wrong guess** about the benchmark: its slow bodies first came in pieces of 64 KiB, with gaps that the old rule caught, so the old build showed no fault. They now come packet by packet.

## What it costs

- A step that has never been timed is expected at 1 Mbit/s. So the first large body of a process, if it is alone and stops, is repeated after about 2 s, where it was 0.3 s.
- The limit on a store 60 ms away is 220 ms, where it was 160.
- Only bodies that are read as input are repeated. Those of DEST's records and of `verify` are still hedged only until they begin.
