# 062: The interface between the shuffle and a reduction

Subsystem: Reductions, expressions and climate indices

## The problem

`Kernel` was one struct of about 20 methods, whose mode followed from two `Option`s. The shuffle knew what a quantile is in six
places: the frame header, the acknowledgement, an ownership's flag, the leader's list of misses, the order of reading, and sizing.
It tested `reduce.is_empty()` to learn how a tile is finished. A mean beside a quantile switched off both partial aggregation and
the bounds, and there was nowhere to put a fix. `Sizing` had 25 fields, seven of them booleans, and was filled in by functions whose
order mattered. One such order had made `plan` understate the bytes sent 3.3-fold.

## The choice

One public trait, `Exchange` (`reduce/src/exchange/mod.rs`), with three implementations and one that combines two of them
([064](064-branches.md)).

| The shuffle asks for | And gets |
|---|---|
| `costs(tile)` | Plain numbers: the sizes of blocks, partial results, feedback and compacted tiles, and the receiver's memory. |
| `sender(tile)` | One object for each batch and tile, which turns chunks and feedback into blocks. |
| `receiver(tile)` | `compact`, `feedback` and `finish`. It has no state. |
| `codec()`, `bands()` | Optional: compression of blocks, and finishing a tile piece by piece. |

The shuffle keeps four rules, none of which needs to know what the bytes mean. An exchange with feedback gets its inputs in a
random order. Feedback rides on acknowledgements. A reader stops using feedback that saves little. And if a receiver says
`FeedbackFailed`, the shard is sent again without feedback.

**Sizing** builds up to four exchanges, one for each combination of feedback and aggregation at the readers, and takes the first
whose costs fit and pay. Batches, block limits, frames, the reader's memory and the owner's are then each a function of the parts
before them. No part is changed afterwards, so no estimate can be left over from a choice that was withdrawn. The bare numbers of
sizing and the data path are now 53 settings in `gridshift-tuning`, of which 22 admit to being guesses.

## What was considered

- **A receiver with state,** which keeps its own bounds. It would need a box for every owned tile, and the tests could no longer
  give an owner older bounds than its readers used. So feedback is two byte strings, one kept and one sent, and the shuffle holds both.
- **Costs as methods,** as `Kernel` had. Sizing could then ask anything. With a struct, all that it knows is on one page.
- **A generic parameter in place of `dyn`.** The reader and the owner would be compiled four times. A virtual call and one
  allocation for each block of 20 KB or more cannot be measured.
- **An enum of the built-in exchanges.** It is as fast, and closed.

## What it costs

Nothing that we can measure. The table has CPU seconds of two nodes on one **busy** machine, as medians of runs that alternate between
the release build before all of this work and the one after it. The runs of one build differ by 10 to 30%, and there is no instruction
counter, so this cannot prove a limit of 3%. Other changes landed in between, too.

| Job | First series (9 runs): before, after | Second series (7 runs): before, after |
|---|---|---|
| p90 | 6.11, 6.15 (+1%) | 7.76, 6.34 (−18%) |
| median | 8.71, 8.47 (−3%) | 8.32, 8.64 (+4%) |
| rechunk | | 5.25, 5.36 (+2%) |

The bytes sent agree to within 2%.

## The whole redesign, on quiet machines

The main job, the median and the rechunk were to stay within 3% of their time. The input is 12.6 GB of realistic fields, stored with zstd, on 16 cores.
The builds alternate (A, B, B, A), and every answer was NumPy's. Medians, with ranges:

| Job | Runs of each | Before (c9539fc), s | After (1410c94), s | Change | CPU s: before, after |
|---|---|---|---|---|---|
| p90 | 12 | 2.69 (2.42 to 2.80) | 2.59 (2.43 to 2.77) | **−3.5%** | 36.9, 36.0 |
| p90, four nodes | 6 | 3.00 (2.85 to 3.06) | 2.96 (2.77 to 3.22) | **−1.3%** | 44.5, 43.7 |
| median | 8 | 2.89 (2.83 to 3.01) | 2.95 (2.61 to 3.07) | **+2.1%** | 39.8, 40.5 |
| rechunk | 8 | 6.62 (6.07 to 7.34) | 6.71 (6.15 to 7.66) | **+1.4%** | 93.2, 98.5 |
| rechunk, on a second machine | 6 | 6.62 (5.99 to 7.09) | 7.02 (6.24 to 7.20) | **+6.0%** | 95.0, 103.4 |

The p90 and the median are within the limit. **The rechunk misses it:** over all 14 runs it takes 6.88 s against 6.62 s, or 3.9% more. The ranges
overlap widely, so the wall times alone prove little, but it also takes 6% and 9% more processor time. The likely cause is not this interface but
streamed tiles, which landed between the two commits and cut its memory from 7.8 to 3.2 GB. [Journal 055](055-rechunk-speed.md) saw such a loss on one
of two machines. It was not profiled again, and it is not fixed.
