# 4000: A result forgets no earlier reader

Subsystem: Updates and edits

**Problem.** [3820](3820-an-update-gives-no-key-another-meaning.md) kept the newest 24 KiB of retired arrays, about 500 bytes each. A chunk that holds a growing period retires its array with every update, so the record was full after some weeks. An update could then give a forgotten reader's keys other labels.

| Option | |
|---|---|
| Refuse once the record is full | Stops the daily update of every rechunk into years or whole series. |
| A record without a bound | Grows by 180 kB a year for each variable, and each update reads it. |
| Forget, and from then on allow only larger chunks | Plans of an hourly archive of 721 x 1440 cells showed that chunks also shrink as it grows. A global mean had chunks of 2196, 1101, 1200, 2193 and 2190 steps. |
| One range of lengths for each array | Monthly groups add twelve arrays a year for each variable. |
| **One range of lengths for the whole result, and a refusal if the rest does not fit** | Chosen. The others were not built. |

**The range.** If an array keeps its encoding and its first labels, and its chunks change only along the dimension that grows, a reader of the old array needs no record. The new array stands for it: whenever a chunk has a size that some length in the range would decode, it must have the same extent across, the same encoding and the same labels. An array that is retired takes the range with it. The daily update adds nothing to the record. The price is a refusal of some lengths that no reader has known.

**The bound** rose to 224 KiB, and with it what a plain run tolerates. The planner cuts the tiles of a young archive anew several times, which retires every variable and its count. With a refusal at 24 KiB that would have stopped a result of twenty variables.

**What else was wrong.** About 60 random chains of six updates, with every earlier Dataset held open, gave two wrong answers. Both came from beliefs about readers that nobody had tried.

| Case | What happened | Now |
|---|---|---|
| Uncompressed chunks get a compressor | 3820 says that this is refused. It counted as the same chunk, and xarray read 281 K as -1.5e37. | Refused. |
| Uncompressed chunks get another size | zarr 3.1 fails on the size. zarr 3.5 reads only the bytes that it needs, and gave another day's values. | Refused, unless a chunk only gets longer along its outermost axis. |
| Chunks are gathered in shards | Refused, though the planner does that by itself as an archive grows. Tried: blosc and zlib return the shard's first chunk, and Zstandard and gzip fail. | Goes on with Zstandard, which reductions have. Other libraries' gzip may stop after one member. |
| Any update after one that shrank the result | Refused, since a digest of four years was compared with three. | Labels that are the first of the old result's were compared by the last update. Evenly spaced times have one digest for every length. |

**Left as refusals.** An unevenly spaced axis that has shrunk cannot grow back in steps, only at once. A blosc copy, or integers without a fill value, are refused if the planner's own shards change in a way that an earlier reader would misread. The cure for that is an update that keeps the layout of its base.

**Tests.** `tests/results/test_update_meaning.py`.
