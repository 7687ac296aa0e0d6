# 4131: Small gangs for stripes

Subsystem: Scheduling and sharing a cluster

## The problem

The scheduler gave every sub-shuffle about 16 nodes. With stripes that kept the all-to-all and multiplied it: a review measured 2.6 core-seconds a GB on 16 nodes, against 2.0 for whole chunks and 1.5 with one node for each stripe.

## The choice

| Option | Verdict |
|---|---|
| Small gangs for any job with many sub-shuffles | Not built. Sixteen years would run at once, so the first would commit sixteen times later, and so would a short job that waits for it. |
| The sub-shuffles of one slice of time divide one narrow gang | Chosen, from four siblings on: 16 nodes over their number, and at least one. Years still commit in order. |

The old rule for the last wave still widens gangs if nodes would be idle: 60 stripes on 255 nodes get four each. The rule also holds for archives that are stored in tiles.

- **The tail.** A lone stripe waits for its machine. So a node that has nothing left to read joins the narrowest small gang that still has 64 MiB for each member. That is the mechanism that spreads store-bound attempts, with one more condition.
- **Memory.** I guessed that narrower gangs need less. They need more, because an owner keeps bounds for every tile that it may get. The least memory of the full-size job was 952 MiB in gangs of one or two, 549 MiB in gangs of four, and 296 MiB in gangs of ten.
  So a small gang that fits no node is doubled, up to 16, and `plan` reports the least memory of the widest.

## Measurements

`python -m bench.scale.stripes OLD NEW` is the benchmark. Its default year has chunks of 71 MB. The review's chunks of 8.3 MB are below the 16 MiB from which a chunk is striped, so nothing changes for them.

A year of 730 steps of 71 MB in 8 stripes, alternately, on a machine with a load of about 90. The gain is that of parts, stripes and small gangs together.

| Core-seconds a GB (seconds) | 0.8.0 | Now |
|---|---|---|
| 16 nodes | 3.26, 3.28, 3.24 (16.3, 21.2, 17.9) | 2.32, 2.47, 2.34 (10.8, 11.7, 12.8) |
| 64 nodes, in gangs of 8 | not run | 4.16, 3.55 (13.2, 12.5) |

So 16 nodes take 0.72 of 0.8.0's processor time, while they decode 1.05 times the input. 64 nodes take 1.6 times that of 16, since eight stripes are too few for them. 255 nodes were not run, and need the 28 stripes of `--grid 8400x8400` for gangs below ten.
The least memory of the full-size job is 245 MiB, and was 3.0 GiB (`plan` on metadata alone).
