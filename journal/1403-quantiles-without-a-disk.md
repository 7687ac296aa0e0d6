# 1403: Quantiles in one pass on nodes without a disk

Subsystem: Memory and disk budgets

**Problem.** An owner reserves the most that a tile can take. That is a fifth of a p90's input even with eager compaction ([024](024-tight-budgets.md)), and all of a median's, although pruning leaves 2.4% and 3.8%.
With `--scratch-budget 0`, a job therefore took several passes while most of the memory was empty.

| Option | |
|---|---|
| Compact to the top k sooner | Safe for any data, but no less than 11% for a p90, and no help to a median. |
| Reserve nothing, and drop a shard when memory runs out | Uses the least. But which shard is dropped then depends on other jobs, and the leader cannot count passes. |
| Count packed bytes against the reservation | Would halve it for usual data. How well values pack is not known beforehand. |
| **Reserve a multiple of the expected pruned size** | Chosen. |

The expected size follows from the quantiles and the number of draws, and a test holds it within a tenth. The multiple is 4, or 2 if that saves a further pass: 4.7% of a p90's input, and 7.6% of a median's.
It is used only where the worst case would cost a pass. A tile that is full is pruned. Readers that have old bounds, or none, then only cost more pruning.

Many equal values at an upper bound defeat pruning. If it frees less than an eighth of a full tile, the shard fails as if its bounds had missed. It is sent again without feedback, to an owner that reserves the worst case,
in as many passes as that takes. So the sizing must still have room for one such shard, and the memory to compact it.

Memory that stands in for a disk had one lock for a whole ownership. It now has one for each 8 MiB. We did not measure that by itself.

**Measured.** A synthetic year of 12.6 GB on one node with 8 threads, 2 GiB and no disk, in single runs on a **busy** machine:

| | Reads before | After (e17c29d2d) | Processor seconds before | After |
|---|---|---|---|---|
| p90 | 2 | 1 | 9.6 | 8.4 |
| median | 11 | 1 | 21.3 | 11.0 |

**The cores are not kept busy:** 55% for that p90, 27% for the median, and 62 to 74% with ample memory. Each pruning of the median reserved the memory to load a worst-case tile, so few could run at once.
It now reserves a fifth of that, and alternating runs took 1.8, 1.9 and 3.4 s for 4.6, 4.9 and 5.6. A p90 of 63 GB in 8 GiB was read once, with the cores 42% busy. We did not find the cause of that.
