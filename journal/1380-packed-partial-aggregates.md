# 1380: Means in a wide gang: packed partial aggregates, flushed when memory is full

Subsystem: The shuffle, and its speed

Supersedes "What was not done" in [journal 054](054-a-fast-mean.md).

## The problem

On 255 machines a mean took 97 s and sent 56% of its input, where a p90 took 40 s. Readers reserved 69 bytes a cell, the worst case of an exact
sum of `float32`, or aggregated nothing. They had 49 bytes a cell in all, and have 11 at full size, of which one input chunk takes 4.

No small accumulator holds every sum, so there must be a way out for the rest.

## Options

| Option | Verdict |
|---|---|
| An `f64` and a small count for each cell, with inexact values sent as they are | Weighed only. It takes 9 bytes, too many at full size, and needs new arithmetic for each reduction. |
| Reserve the usual size, and read a tile again if it overflows | Weighed only. The bytes read would depend on the values. |
| **Keep the state in the packed form in which it travels, and flush pages beyond a limit** | Chosen. It takes 4 bytes, serves every accumulator, and adds no arithmetic that could be inexact. |

A round is added to fresh accumulators of one tile, the kept pages are merged in, and all is packed again. Pages without values are left out, so
a climatology pays only for the groups that a batch touches. When the limit is reached, groups that the round did not touch leave first.
Where the worst case fits and a tile has one group, accumulators stay unpacked as before, since that is faster.

**A batch may be read twice,** and the owner may then keep blocks of both readings, so both must flush the same pages. But how a sum is split into
levels depends on how its terms were grouped, and a second reading may fetch narrower chunks. So the packed form is canonical: each level is the float nearest to the rest.
As a proof, each block adds a hash of what it flushed to its coverage, and the last block takes all those away. Any other mixture fails the coverage check.

## Measurements

Core-seconds for a GB of `synth://`, on 8 cores of a busy machine, with an address for each node. Times drifted by up to 1.5 between series of runs. Old and new results have the same bytes.
s11 scaled down is 32 nodes of 260 MiB, 1200 x 2700 cells and 34 hours a reader.

| s11 scaled down | Mean | Sent | Variance | Sent |
|---|---|---|---|---|
| 0be977887 | 3.3, 3.0 | 56.4% | 4.1 (on shared cores) | 56.4% |
| 359f4861a: packed in eight vertical lanes, rounds of 4 | 2.8, 2.7 | 3.1% | 4.5 (on shared cores) | 7.7% |
| 01a41fcb6: packed in planes, rounds of 6 | 1.13, 1.01, 0.90 | 2.9% | 2.2 | 7.5% |

The last row's two changes were not timed apart, and it also has the reader's log. In a later series it took 0.95, 0.79 and 0.74, the p90 2.8, and
the mean on two nodes with ample memory 0.51, 0.55 and 0.60.

| Other settings | Before | After | Sent |
|---|---|---|---|
| 16 nodes with 49 bytes a cell (the p90 takes 2.5) | | 0.93, 1.10 | 3.0% |
| 16 nodes with 12 bytes a cell, nearly as at full size: rounds of 1 | | 2.4, 2.5 | 3.5% |
| 16 nodes with ample memory | 0.31 to 0.42 | 0.32 to 0.39 | 2.0%, then 1.4% |
| One node of 8 threads | 0.19 to 0.25 | 0.19 to 0.25 | 0.6%, then 0.4% |
| The same, a monthly climatology | 0.50 to 0.61 | 0.44 to 0.57 | 2.5%, then 1.8% |

Accumulators are now written when they are zeroed, which avoids a second page fault. That was not timed by itself.

## The length of a batch

A batch sends 1/48 of what it reads if every reader still gets one. A gang makes up to 16 waves, and more once a batch would exceed 2 GiB, so a restart loses a small share.
The last batches are half as long, and readers queue no large batch. With 34 hours a reader there is one batch each: on paper, three shorter ones gain nothing
on machines whose speeds differ by two, because they send three times as much.

## Wrong guesses

- **Vertical bit-packing was expected to vectorise,** as it does for blocks. With only eight rows, unpacking took 35% of the whole job. Planes of 32, 16, 8 and single bits are one flat loop each.
- **More waves were thought to be free.** A lone node went from 0.33 to 0.40, so it keeps four.
- **Fixed shares of the memory** for rounds and packed pages overflowed a small node, which then sent every value. The sizer now tries smaller offers against the real reservation (a48f5dff0).
- **A p90 with a mean sent more than the two apart** in the simulation. The readers' lag was not the cause. Halving the first rounds of a long batch took the ratio from 1.01 to 0.74.

## What is left

With rounds of one chunk, as at full size, every hour unpacks and packs every sum. Owners still reserve scratch for the worst case, about 400 bytes for each cell that they own.
