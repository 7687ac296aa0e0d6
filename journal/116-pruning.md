# 116: Owners drop the values that new quantile bounds exclude

Subsystem: The shuffle, and its speed

Status: partly superseded by [1402](1402-the-owners-roofline.md)

## The problem

The full-size job spent its first 150 s on a third of its input, and waited for the scratch disks. By our arithmetic it sent about what its bounds allowed: half of all bytes
belong to the first third. But an owner kept every one of them, 21 MB for each of 354 tiles in 3 GiB, and read them all back for each new bound.

## Options

| | |
|---|---|
| Start from the bounds of another year (cdd3ba9f) | **Lost.** See below. |
| Bounds from neighbouring cells | Not built. Neighbours have the same weather, so they add few independent draws, and across a coast they are no sample at all. |
| The sample in a byte a value | Not built. The first sample is 1% of the input, and 0.6% once packed. A byte each is 0.25%, and what lies between the first bounds must then be sent again, for 0.2 to 0.4%. |
| Hold blocks at the reader until the last ones are acknowledged (5328fba3) | Kept for long batches ([117](117-bytes-under-load.md)). It does not shrink what an owner holds. |
| **Prune: when the bounds tighten, keep only the keys between them (6a9aba27)** | Chosen. |

**Another year's bounds.** We gave them the best case: the same weather, only shifted or scaled. Sent, in % of the input, for the p90 and the median:

| Bounds from a sample of | Equal year | 1 K colder | 2 K colder | Half the rain |
|---|---|---|---|---|
| (none: the year's own) | 4.6, 7.3 | | | 6.9, 1.3 |
| 2% | 4.2, 6.9 | 4.3, 6.9 | 4.4, 6.8 | 6.9, 1.1 |
| 5% | 4.0, 6.5 | 4.2, 6.4 | 4.4, **missed** | 6.7, 1.0 |
| 11% | 3.6, 6.0 | **missed, missed** | **missed, missed** | **missed**, 1.0 |

What is safe saves a tenth at most, and one miss in any cell reads all compressed chunks again. We found no way to make that cheap. So bounds still come only from the year's own
random sample, for which the chance of a miss is known for any data.

## How pruning works

The pass that selects a cell's new bounds has the cell's keys in a column. It also writes those between the bounds, and counts the others, into one block that replaces all
the tile's blocks. That block names the new bounds' version, as a filtered one does, so the proof is unchanged. It keeps the numbers of the blocks that it replaces, so a repeat is still dropped.
Pruning uses only memory that the reservation has to spare, and is skipped without it.

A new bound now scans only what came since the last, so more of them pay. Dynamic programming picks up to eight sample shares (caabc60b), and charges each bound for its selection
and for a message to every reader. A gang of 8 makes six for a p90 and seven for a median, where it made three. Wide gangs make fewer.

**Wrong guess:** that pruning could only save time. For rain it doubled the owner's, since every pass copied all the zeros. Ties at a lower bound are now counted (249a0c28).

## Measured

One tile (`bench/speed/quantile_bytes.py`), before → after, with [115](115-coding-the-bitmaps.md). An owner used to hold all that was sent. CPU time is from a **busy** machine.

| Field | p90: sent, % | held, % | CPU, ms | Median: sent, % | held, % | CPU, ms |
|---|---|---|---|---|---|---|
| synthetic | 8.6 → 6.3 | 2.3 | 125 → 134 | 12.8 → 9.5 | 3.3 | 161 → 164 |
| the same at full size | 9.0 → 6.2 | 2.2 | 161 → 155 | 12.6 → 8.7 | 3.1 | 181 → 196 |
| smooth | 6.4 → 4.6 | 1.6 | 126 → 126 | 10.2 → 7.3 | 2.3 | 163 → 170 |
| polar seasons | 6.4 → 4.6 | 1.6 | 121 → 127 | 9.7 → 6.8 | 2.3 | 150 → 162 |
| packed as int16 | 12.7 → 10.2 | 4.1 | 125 → 117 | 20.3 → 15.3 | 5.7 | 136 → 133 |
| rain | 9.3 → 6.9 | 2.4 | 239 → 205 | 2.9 → 1.3 | 0.3 | 282 → 194 |
| sea with gaps | 6.0 → 4.2 | 1.4 | 193 → 194 | 8.9 → 6.5 | 1.9 | 244 → 263 |

Whole jobs: one year of `synth://`, on nodes at different loopback addresses of one **busy** machine. Single runs of d48cbbdb → 5e155b1d.

| Nodes, and memory for each tile | Job | Sent, % | Spilled, GB | CPU s |
|---|---|---|---|---|
| 2, with 11 MB (full size has 9) | p90 | 15.1 → 6.8 | 4.6 → **0** | 59 → 49 |
| | median | 20.5 → 9.8 | 7.0 → 1.6 | 63 → 62 |
| 4, with 256 MiB in all each | p90 | 11.9 → 7.1 | 1.6 → 0.4 | 19 → 16 |
| | median | 16.7 → 10.3 | 2.1 → 1.5 | 24 → 20 |
| 8, ample (a trial build, with fixed sample shares) | p90; median | 7.1; 10.0 | 0 | |
| 32, ample, 2 GB of input each | p90 | 8.8 | 0 | |

## On one node, beside 238e92f

[109](109-the-table-again.md) left the p90 3.1% and the median 3.4% slower than at 238e92f, where 3% is allowed. **Pruning did not win that back.** `bench/speed/one_machine.py`,
zstd input, 16 cores of an idle EPYC guest, in turns, every answer checked. Medians and ranges:

| | Runs | 238e92f, s | cfca0ed6, s | | Memory, GB |
|---|---|---|---|---|---|
| p90 | 9 | 3.01 (2.73 to 3.27) | 3.09 (2.84 to 3.35) | +2.7% | 2.05 → 1.94 |
| median | 9 | 3.27 (3.09 to 3.77) | 3.43 (3.21 to 3.79) | **+4.9%** | 2.68 → 1.90 |
| rechunk | 3 | 7.80 (7.76 to 7.99) | 8.18 (7.81 to 8.22) | **+4.9%** | 3.23 → 3.23 |

Runs of one build differ by up to a fifth, so these cannot show a difference of 3% or rule it out. The rechunk has no bounds and moved as much, so any cause may lie elsewhere.
**Wrong guess:** profiles on a busy Xeon, scaled by the samples in zstd, had promised 6 to 9% less CPU time. That machine has no instruction counter.

## Limits

- **The targets are met only in narrow gangs, and not for int16,** whose values are half as long for as many bits. More bounds would cost a wide gang more in messages than they save.
- Each bound misses with a chance below 1e-10, as before, but there are about twice as many.
- Where memory is too short even for the pruned blocks, each version of them is spilled.
- A block names up to sixteen versions of the bounds, for the eight of [103](103-inherited-bounds.md).
