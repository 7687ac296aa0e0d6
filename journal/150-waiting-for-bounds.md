# 150: Three ways to shorten a wide gang's start, none of which was faster

Subsystem: The shuffle, and its speed

Kind: measurement

Status: partly superseded by [1302](1302-pacing-a-wide-gang.md)

## The problem

A gang of 126 has five batches in flight on each reader, which is 7% of a year. Bounds come back only in acknowledgements, so about four of those five go unfiltered.
On one of 64 one-core VMs, the tunnel and the sockets took 43% of the busy time. So fewer bytes should have meant less time.

Later, each time that new bounds were due, the cores fell to between 12 and 60% busy. All tiles fill at the same rate, so every owner makes all its bounds at once, and the gang waits for the slowest.

## What we tried

The switches are in 669afd52. A half year on 64 one-core VMs stands in for a year on 126: each reader takes 70 chunks, and each chunk has 0.9 MB for each owner.
The answers of these runs were compared with each other, but not with NumPy. Feedback was not yet counted as sent. There were two sets of VMs.

| | First run on new processes, s | Later runs, s | Sent | Cores busy |
|---|---|---|---|---|
| **As it was** | 20.2, 20.1 | 13.5, 14.5 | 11.9% | 80 to 87% |
| Slow start: one unacknowledged batch at first, and one more for every four | 19.6 | 14.9, 16.0 | 11.2% | 70 to 74% |
| And a reader asks all owners for bounds before its second batch | 18.2 | 15.4, 14.9 | 11.2% | 75% |
| And before its third; large frames leave at once; a written batch frees its place | 16.6 | 13.3, 13.7 | 10.5% | 88% |
| **As it was**, on the second set, with [151](151-threads-that-take-turns.md) | 18.2 | 13.1, 14.1 | 12.2% | 88% |
| The first frames leave at once | 16.2 | 14.6, 14.2 | 11.6% | 83% |
| All of these | 19.1 | 14.6, 14.2 | 10.9% | 77% |

**Staggered bounds.** Each tile's later sample shares were moved by up to half a step, so that an owner makes a few bounds all the time. On 24 one-core VMs, with 8 GB each:

| | Later runs, s | Cores busy |
|---|---|---|
| **As it was** | 22.9, 23.5; 25.1, 23.0 | 84 to 89% |
| Staggered | 26.0, 26.2; 23.8, 23.0 | 84 to 91% |
| And three more batches in flight | 24.0, 23.8 | 89 to 91% |

The dips were gone, and the time was the same.

## The choice

None of them. Pacing saves up to an eighth of the bytes, but every wait is for the slowest of many machines, and the others idle through it. The one variant that won on the first set lost on the second.

**Wrong guess:** that the dips were the loss. They probably only show where the slowest owner's work falls. It must receive, prune and finish its tiles whenever that happens, and these VMs differ in speed by a factor of two.
What would help is cheaper owning, or moving tiles without reading their input again.

## A member that lost its shards

In [111](bugs/111-spreading-lost-shards.md) a healthy member lost its shards, and no log said why. A leader logged the members that it excluded, but not one that merely stopped reporting.
That is now the event `member_silent`. It, `node_departed` and `leader_failed` are logged by default.
