# 4203: Readers with slow links held the last batches

Subsystem: Lost nodes, stragglers and coordinators

## The problem

With four of sixteen nodes at a twentieth of the mean speed, nine tenths of a job were done after 14 s, and the last tenth took up to 58 s. There were three causes.

- Every reader could hold one batch for each core, however slow it was. So it was also given the repeats of other slow readers.
- A reader's rate was unknown until it had read three batches, and until then it counted as fast. The slowest readers never got that far.
- A batch was repeated only after the gang had idled for the mean time of a batch, slow readers included, and for at least 4 s.

## The choice

It is the rule of [4200](4200-one-rule-for-late-requests.md) again: give work, and repeat it, where it is expected to end sooner.

- A reader's rate has an upper bound from the start: as if all that it holds were read by now. If even that is under a third of the others', it is *far slower*.
- A far slower reader gets only as many batches as it can read before the others end. Near the end that is none, so repeats go to the faster readers without a rule of their own.
- Once most readers are idle, the unread batches of a far slower reader that waits for the store are repeated at once, if that gains more than a report interval.

Fast readers may have reasons to take nothing, such as a backlog as owners. So a slow reader gets a batch after all once nobody has taken one for as long as it would need itself.

| Option | |
|---|---|
| Lower the 4 s for all late batches | Not built. On a busy machine healthy readers would have theirs repeated |
| Choose the fastest idle reader for each repeat | Not built. Readers pull their work, and the leader would have to wait for one of them |
| Measure rates by the bytes that have arrived | Not built. A report counts reads and not batches, and the bound above needs no new field |

In the leader's model of 600 readers and 8,760 batches, of which a quarter are slow:

| The slow ones take | Steps | Ideal | Reads |
|---|---|---|---|
| 5 times the fastest's time | 472 | 406 | 1.002 |
| 12 times | 465 | 428 | 1.000 |
| 60 times | 474 | 442 | 1.000 |

With processes, two slow links of eight cost 1.00 times the calm wait in the median, where it was 1.38 ([4200](4200-one-rule-for-late-requests.md)). One run of three still took 1.38.
That run and one of the old build made 11,000 requests in place of 6,000, which was not traced. Repeats added 0.5 to 1.1% to the reads.

The case above took 19.4 s against 15.9 s on even links, with 1.02 reads, in one run on quiet cores. Before, it took 24 to 74 s. **On a machine with a load of 70 it took 35.6 s against 20.2.**
There the fast readers were short of cores, so the three nodes at a fifth of the mean were probably not far slower than the median idle one, and kept their batches. Comparing with the fastest idle readers may mend that.

## The machines that were excluded at full size

[3960](3960-where-the-time-goes-at-full-size.md) called them healthy. Its record says that they were at least slow. In the first run 14 hosts worked a quarter as much as the rest, which matches the 13 exclusions.
Their links had been probed at 30 to 125 MB/s, with a median of 76, where the mean of all was 120. The gang's idle share rose to 52% between seconds 13 and 27, while readers waited for the first bounds, and then fell to nothing.
So the likely cause is the first, unfiltered round: it is bound by the owners' links, the median member idles, and the rule for stragglers sees just what it looks for. This is inferred, and was not reproduced.
The runs read 1.002 and 1.001 times their input, which is within the target of 1.01. Nothing was changed.
