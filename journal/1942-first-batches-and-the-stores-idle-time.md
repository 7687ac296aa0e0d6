# 1942: A short job hands the store back sooner, and first batches for new members are taken out again

Subsystem: Scheduling and sharing a cluster

Continues [1801](bugs/1801-a-member-that-gets-no-batches.md).

**The problem.** The fix for a newcomer that read nothing made another test fail: beside a long job, a short one's store was 0.944 busy, and must be 0.95.

**Where the store was idle.** Sampled every 20 ms, nearly all of it was one gap of 0.2 s, after the short job's last read. Longer jobs yield the store until the coordinator knows that all input has arrived.
The leader told it only as it sealed, and the coordinator acted on that only at its next tick. On real nodes the gap is up to a heartbeat and a tick, for each short job.

**The choice.** A leader sends a heartbeat when its reads have ended, and the coordinator dispatches at once if that attempt was waiting for its store. A member that has read nothing, and has nothing in hand, is never taken to have a backlog.

The store's busy share in that test's third case, for seeds 0 to 7:

| | Least | Mean |
|---|---|---|
| First batches alone | 0.944 | 0.960 |
| With the earlier handover | 0.958 | 0.972 |

The test is unchanged. What is left of the gap is the decoding and delivery of the last batch. Handing the store back once all batches are assigned would close it, but the last reads of the short job would then compete with the long one's.

## A small node at the limit

After this change, seed 71000933 of [1961](bugs/1961-healthy-owners-that-look-slow.md) took 120 s again: its node with one core was no longer found to be left behind. It receives at about half of the others' pace, which is just the limit.
Probably its first batches moved it across; that was not traced. Such a node only gives up its shards, so waiting for it at half the pace is the dearer choice. It is now relieved below two thirds, and the job ends after 86 s.

## Why first batches are out again

They are in commit a0b37603, where the test of late newcomers passed on real nodes (one run). But they change the start of nearly every simulated run. Together with the new rules for slow nodes, three more tests then failed, each of which passes without them:

| Test | With first batches |
|---|---|
| `an_owner_that_is_slow_for_a_short_spell_costs_no_second_read` | 8,075 reads, and must be 8,000. Probably a batch was repeated while it was being delivered: the test passed once a reader's delay started again after its last read. |
| `on_busy_cores_six_quantiles_read_once…` | Failed, and passed with that same change. |
| `bounds_that_miss_are_given_up_early` | 1.34 times the reads in one seed, and must be under 1.3. Probably more batches are under way before the first bounds fail. Not traced. |

No limit was changed. So the earlier handover stays, and the known issue does too. The next try should begin with that reset of the delay, and with the third test.
