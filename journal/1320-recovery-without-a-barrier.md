# 1320: Recovery without a barrier, and a leader for 600 members

Subsystem: Lost nodes, stragglers and coordinators

Supersedes the phases of [021](021-one-loop.md) and the held-back batches of [040](040-second-reads.md) and [102](102-replaying-sent-blocks.md).

## The problem

Each loss began an inventory, and no batch was assigned until every owner had answered. With one of 30 nodes replaced each second, a job of 18 s
had not ended after 150 s, and the store stood nearly idle. Each report also walked all members and all shards, and each inventory sent the whole routing table to everybody.

## The design

Inventories are numbered rounds that run beside the reading. A batch is queued if an inventory lacks it, no awaited reader has it in hand, and that inventory's round
began after the batch's last delivery. If the reader that delivered it is alive, the round must also have begun after that reader followed the newest routes.
So a dead reader's batches are queued by the first answer, and what a live log has dropped by the next round. Owners hear of an ownership with the round, and readers only once it is adopted.

Weighed and not built: readers report the batches that they keep, and the leader subtracts deliveries from what each ownership lacks. That needs no second round,
but it makes the leader's bookkeeping a second source of truth, and a lost frame still needs an inventory.

## What failed on the way

| Tried | Result | Now |
|---|---|---|
| Every reader reads on during a loss | Without logs, a loss while staging cost 2.19 reads, and 2.0 before: a batch that is read before the last new owner has adopted is read again. | A reader whose log is full pauses until then. |
| A round whenever the queue has been empty for a report interval | 115 rounds in one slow job, each of which took a core from the long last batches. | Only if nothing is being read. |
| A refused ownership counts as a loss | Every later read became a repair, with one more step, and a job of 24 passes missed its deadline. | Only once something was delivered. |
| This leader with the old log, which did not keep repairs for all shards (afae55a32) | Simulated churn ended, but in 1.8, 3.6, 4.3 and 4.3 reads. | With the log of 1301: 1.36, 1.55, 1.62 and 1.70. |
| A repair names the shards to serve | By reading the code: it misses an owner that comes after the request, and has 11,000 numbers after a quarter is lost. | It names the ownerships to skip. Not measured by itself. |
| Lost shards are spread over all members | 150 of 600 lost in 15 steps: a table of 323 KB, and 16 s in reports. | At most 16 heirs for each lost owner, and a shortcut for batches that all lack: 125 KB and 1.2 s. |

Repairs go after the unread batches. Shards that were never lost are then staged first, and without logs one second read serves all losses. The other order was not measured.

The floor under churn: if a share K of the input is in live logs, dK/dt = 1/18 - K/30, so K reaches 1 after 27.5 s, or 1.53 reads.

## The leader's own cost

`leader/state/tests.rs` drives the state machine with 600 members whose speeds differ by up to two, 45,000 shards and 8,760 batches. Single runs of the test build on a busy machine, without RPC.

| | Before | After |
|---|---|---|
| A report | 50 µs | 7 µs |
| The routing table | 143 KB, sent with every inventory | 27 KB, sent when it changes |
| Steps until the last batch is read; ideally 334 | 382 | 360 |

Rounding a reader's share of the remaining batches to the nearest gave 370. Rounding down, for readers below the mean only, gave 360.

## Late batches

On 255 machines, 254 cores waited 27 s for three batches of one slow reader. The leader took a repeat to cost the mean time from assignment to delivery, which counts the wait behind four other batches.
It now takes the gang's cores over its rate, and at least the peer timeout of 4 s. The repeats go to different idle readers. This was checked only in the model.
With 2 s as the least, a simulated node that had been slow for a short spell had two batches repeated.

Late shards cost less too, if the logs have everything: 1/owners + 2/heirs of the work so far. With 1/heirs the estimate was 0.42 where the repeat took 0.58, and an owner lost its shards to no gain.

## On real nodes

Single runs of a development build, on a machine with a load of over 100.

| Fault | Reads before | Reads now |
|---|---|---|
| One of 30 replaced each second, counted at the store | did not end | 1.6, in 36 s |
| SIGTERM of one of 16 at 80%, core-bound, by `bytes_read`, with the hand-over | 2.0 | 1.00 |
| Four of 16 killed 0.3 s apart at 15%, 50% and 85%, the last two with the leader; counted at the store, with the quiet run's bytes | not measured | 1.08, 1.17, 1.25 |
