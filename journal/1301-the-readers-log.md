# 1301: The reader's log: one mechanism for delivery, replay and moving shards

Subsystem: The shuffle, and its speed

This supersedes 063 and 102.

## The problem

A reader had three mechanisms for its blocks: a send buffer, a log of what it had sent, and a replay. None served a wide gang.

- The send buffer reserved a whole frame for each owner. A small node among 255 cannot afford that, so it sent every batch at once, in frames of a few KB.
- A batch stayed in flight until its slowest owner had acknowledged it. At full size, cores stood 22 to 64% idle.
- The log was kept only while the store was the limit, only on scratch, and only by ownership. Otherwise one node that was lost late cost a second read of everything.

## The choice

Blocks go into one log, by shard. Each ownership has a queue of entries, and a new ownership's queue starts with all kept entries of its shards. So a first owner, the successor of a lost one and a node that has joined are served by the same code.

- **Segments, and not a buffer for each entry.** Entries are copied into segments of up to 4 MiB, which the buffer pool reuses, and which go to scratch in whole pages, past the page cache.
- **Memory.** The log may hold a sixteenth of the pool, and more only while half of it is free. Without scratch it holds what it can borrow.
- **No room.** Blocks are then sent directly, and the batch waits for them, as before. The log forgets its newest entries, never its oldest, so every kept block still has its feedback.
- **Feedback is logged as it arrives,** compressed. Uncompressed, it would have nearly doubled a full-size log.
- **A batch that is read again is logged for all shards.** Otherwise each further loss would need it again, and the cost of churn would add up.
- **A node logs the blocks for its own shards too,** or those could not move to a node that joins. A lone node keeps nothing, and nor does a job whose tiles each need only a few inputs.

## What was wrong at first

- **A queue left once its own bytes were enough.** Large blocks then left sooner than small ones, and a block is large when its hour lies between the bounds. So what an owner lacked was no random sample.
  In both of two cold runs on 255 machines, the bounds of 8 and of 4 neighbouring shards missed, and the input was read 1.97 times. The answers were right, since counting proves them.
  Now all queues go by the mean size. That this was the cause is inferred: no run has missed since.
- I first blamed those misses on a race, in which a frame for a new ownership was dropped because the routes were set after the queues. The race was real, and is mended, but no shard had moved in the second of those runs.
- A queue kept its first list of shards, so the blocks of a moved shard still went to its former owner too.
- Waiting for fuller frames in narrow gangs only delayed the bounds. The wait now grows with the square of the width.

## What it gains

By itself, with the old leader, one SIGTERM among 16 core-bound nodes cost 1.17 times the reads, where it had cost 2.0. That is one run. Journal 1320 has the figures with the new leader, and 1302 those of the wide gang.

**It did not lower the processor time of a wide gang on one machine.** 100 nodes of 300 MiB took 5.1 and 5.3 core-seconds for a GB, against 5.0 and 5.5 before, on a very busy machine. In a cold run, 17% went to clearing pages.

## Left

- Owners do not get exactly the sample that they ask for, so the bias of journal 155 remains.
- A new owner that starts from a checkpoint is still sent all kept blocks, and drops most of them.
- A reader that cannot reserve memory for feedback when it starts never tries again, and sends everything.
- Once a log has lacked room, it keeps nothing more in that attempt.
