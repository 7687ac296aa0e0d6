# 098: Formulas of several variables that are chunked differently

Subsystem: Plans and the planner

**The problem.** `hypot(u, v)` needs the same elements of two arrays in one place, and they may be chunked differently. Each must be read once.

## Three ways

1. **Boxes.** One `Source` wraps all inputs. Its chunks are boxes on their common boundaries, and its version is a hash of theirs. Receipts, manifests, fetching
   ahead and the caches needed no change. A broadcast input is kept in memory, or a threshold would be read again for every hour.
2. **A fold.** If a daily maximum is only reduced further, a box is a whole day, and the reader keeps a running maximum while it decodes hour by hour.
   The planner then treats the stage as one over days.
3. **A join.** Maps and time series have one common box: the whole array. Cutting it reads one input hundreds of times. So each input is gathered by itself, and the owner maps the tile.

The yearly p90 of the daily maximum, on 8.4 GB of values (Blosc), one node with 8 threads, on a busy machine. The second row was forced by `min_count=2`.

| Way | Processor time, s | Sent, GB |
|---|---|---|
| Fold | 8.1, 7.8, 7.8 | 0.17 |
| Boxes, with the maximum as a branch and the quantile as a tile operation | 17.2, 13.8, 13.9 | 0.32 |
| Join, with `v` in time series of 10 x 10 | 36.0, 37.6, 39.3 | 8.5, of which 1.8 spilled |

**A wrong guess.** The first join sent each chunk as it was. Batches are sized by the largest chunk, a time series, so a batch was one map, and each block
a hundred values. That job had not ended after 20 s and 45 s of processor time. Small chunks are now put together into boxes as large as the largest.

## Beside Dask

`make bench-wind`, on a quiet machine with 32 cores: [speed.md](1507-measurements-of-earlier-releases.md#an-expression-and-a-chain). The aim was five times as fast. It is missed with zstd, where decoding takes most of our time.

**Left.** A daily mean is not folded. A broadcast input of over 32 MiB is read again for each box.
