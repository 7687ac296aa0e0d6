# 2100: Why 16 nodes were slower than at 0.6.0, and columns that fit their blocks

Subsystem: The shuffle, and its speed

## The problem

In [2060](2060-a-wide-gang-on-one-machine.md), a p90 of 158 GB on 16 nodes took a fifth more processor time than at 0.6.0.
Here that job ran on 16 cores, with priority, of a very busy machine. Figures are of a cluster's second job, and all runs gave the same bytes.

## The profile

One run of each build, in core-seconds. The gap was 7% here.

| | 0.6.0 | 808b3e17 |
|---|---|---|
| All | 210 | 225 |
| The operating system | 26 | 36 |
| Inserting blocks, without their copy | 3 | 8 |
| `memmove` | 10 | 13 |
| `malloc` and `free` | 6 | 8 |
| Quickselect | 13 | 14 |
| Checksums | 1.5 | 1.1 |
| Calls of `write` | 153,000 | 272,000 |
| Page faults | 1.48 million | 1.55 million |

**Both guesses of 2060 were mostly wrong.** The log's copies and checksums cost about 1%, and selecting more bounds under 1%.
The largest part is frames. A narrow gang now sends each round at once, for earlier feedback, and so sends 7.0% of its input in place of 7.3%.
Next come cache misses in a tile's set of missing blocks, which is a tree of trees.

Both builds gave each column room for all 8,760 hours. That is 6.7 MB for each pruning, above the allocator's threshold, so it was mapped, faulted in and unmapped every time.

## Options

Each row adds to the one above, and is **a single run**. 0.6.0 took 1.40 and 1.26, and 808b3e17 took 1.51 and 1.46, so the noise is as large as most steps. The counts are steady.

| | Core-seconds a GB | Page faults | Writes | |
|---|---|---|---|---|
| One zstd context for each thread | 1.55 | 1,552,000 | 271,000 | Kept. Making them took 0.3% on 60 nodes. |
| **Columns only as long as the blocks need** | 1.39 | 31,000 | 272,000 | Kept |
| The sender is woken less often | 1.36 | 25,000 | 251,000 | Taken out ([2101](2101-frames-and-spill-on-small-nodes.md)) |
| Fewer frames while no feedback is due | 1.24 | 32,000 | 151,000 | Taken out (2101) |

With all four, 16 nodes on 32 quiet cores equal 0.6.0 (2101). **The two that were kept were not measured there by themselves,** and probably leave it up to a tenth slower.

These failed, and were never committed:

- Batches of eight hours in place of two took 1.61 for 1.46, though they make a quarter of the blocks.
- Quickselect that ranks its last 16 or 32 keys without branches saved at most 7% on columns of 300 keys, with AVX-512.
- Interpolating between counts before it partitions saved a quarter on those, 254 ns for 324 to 362. But it took twice as long where most keys are equal, as in rain.

## Left

The set of missing blocks could be flat. The log doubles a node's memory, 1.6 GB for 0.9, and a cluster's first job pays for those pages.
