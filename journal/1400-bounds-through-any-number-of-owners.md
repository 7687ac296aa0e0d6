# 1400: Quantile bounds that survive any number of owners

Subsystem: The shuffle, and its speed

**Problem.** Each block named up to sixteen versions of the bounds, in 64 bytes ([103](103-inherited-bounds.md), [116](116-pruning.md)). A third owner overflowed that set, failed its proof,
and had the shard sent again unfiltered. Shards now move at every loss and every arrival. This supersedes the limits of both entries.

| Option | |
|---|---|
| A larger set | Moves the limit, and lengthens every block. |
| A list in compacted blocks only | Their size must be known beforehand. |
| Check each block as it arrives | The shuffle would have to look inside compressed blocks. |
| **A block names one version, and the owner keeps the list** | Chosen (a881e335c). |

The owner's bounds are no looser than any version on its list. Whoever reads a block checks that its version is there: finishing, pruning, and now also compaction. A block that replaces others
names the owner's exact bounds, so it needs no history. A version is a hash of the very bytes, so a message and the exact bounds behind it have different ones. A repeated message costs one look at the list.

A message carries its step in the schedule. A new owner passes on the latest that it inherits, and makes only later steps. We expected that those could again notice a miss early,
which [155](155-missed-bounds.md) had to give up after an inheritance. But their sample, though larger, does not contain the earlier one, and seed 2065 raised a false alarm. So that rule stays.

That commit also has `Exchange::refilter`, which filters a block that was written without bounds. The design that held blocks back for it lost, so it was taken out.
