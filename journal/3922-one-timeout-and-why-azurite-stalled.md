# 3922: One timeout no longer ends a job, and why Azurite stalled

Subsystem: Slow, silent and unreachable stores

**The problem.** In a full test run, Azurite left the PUT of a probe unanswered for 30 s, and the command failed. [1720](bugs/1720-reused-pids.md) and [1903](bugs/1903-three-failures-on-an-overloaded-machine.md) had seen the same, and found no cause.

## Why Azurite stalled

Three loops ran and deleted small jobs on one Azurite, at a load of about 130. A script inside Node logged each request that was open for 2 s, and each pause of the event loop.
For ten minutes and 100,000 requests there was no stall. Then the event loop stopped for the remaining five minutes, at full use of a core and with no file system call. One command failed with the very message of the test.

Its garbage collector runs every ten minutes. It removes each unused extent from an indexed in-memory table, and never yields to the event loop meanwhile. Timed alone, at the same load:

| Deleted extents | 500 | 1,000 | 2,000 | 4,000 |
|---|---|---|---|---|
| Seconds | 0.7 | 1.1 | 5.7 | 21 |

A test worker keeps one Azurite for its session, so whichever test runs in the tenth minute pays for all before it. The tests now load a script that turns the collector off. It has no option for that.

**Wrong guesses:** a kept-alive connection behind an unfinished response, an unread body, and a read from an overloaded disk. The log showed none of them.
1903 suspected the collector, and cleared it by running it every millisecond. That keeps the garbage small, and so hides exactly this.

## Why one timeout ended the job

A request times out after 30 s, and is retried only while it has waited less than 15 s. So a silent request was never sent again. Reads are hedged, which hid that.

| Option | |
|---|---|
| Always try twice | Not built. It doubles the time until a silent store is noticed, which [835](bugs/835-a-stalled-answer-from-dest.md) could not afford. |
| Hedge writes | Not built. A late copy of a write can undo a later one. |
| **After a timeout, ask for the key's metadata. If that is answered in 5 s, begin the retries once more** | Chosen. A silent store costs 35 s in place of 30, and a lost request one timeout. |

This holds for every request of the commit protocol in a bucket, and retires the rule that did the same for a stalled body only.
One request is exempt: the completion of a delete marker, whose refused repeat would leave it in doubt. That timeout still ends a deletion, which can be run again.
The other single writes were those to CLUSTER: the records of jobs, the identity, the policy and the record of a launch. They share `put_record`. A streamed upload and the lease had retries of their own.

## What remains

The new requests shift the random draws of `dest_reuse`, and seed 4728 of its 8,000 now fails its final check of liveness. The exemption above was a wrong guess at the cause, and did not change that seed.
Its log shows a record of markers that is written, removed, and brought back by a late copy of its PUT. The next deleter takes its ended uploads for stalled ones, and guards the key. A later result with the same bytes is then refused. No data is harmed.
A reset or a gateway's repeat could do that before too. A retry after a timeout is one more way, and the log does not show which of the three it was.
[3924](3924-a-receipt-for-each-aborted-marker.md) fixes that, and removes the exemption.
