# 062: An interface between the shuffle and what it computes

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

