# 1420: Jobs over the whole period had millions of tiles and files, and a gang at most 300 nodes

Subsystem: Plans and the planner

## The problem

At full size (394,488 hours of 11250 x 22500) a job over the whole period is one sub-shuffle, with one leader and one manifest.
A percentile planned 1.6 million tiles and 3.2 million files, and a rechunk to series of 10 x 10 had 2.5 million of each.
Sizing walked every tile several times, so both passed the 5 s that a user's planning may take. The leader walked them again, and
its routing table had an entry for each.

## What was changed, and what each change gains

| Change | Before | After |
|---|---|---|
| Sizing and the leader measure one example of each *shape* of shard | `plan` of the series: 5.8 s | under 0.1 s |
| A quantile's tile may lie in scratch, if there would be more than 2^17 tiles | 1,623,678 tiles of 12 x 13; pieces of 624 B | 134,144 of 43 x 44; pieces of 7.6 kB |
| Tiles that cannot be coalesced are sharded | 3,247,356 files | 13,596 |
| Chunks of 1 MiB or more are streamed into shards, above 65,536 files in a sub-shuffle | 2,531,250 files | 60,536, of 6.6 GB |

The third was a plain bug. Small pieces chose coalescing, a tile of 256 MB could not be coalesced, and then nothing was sharded.

Shapes are found axis by axis, from each tile's lengths, groups, halo and number of inputs. A regular grid has four.
An owner still sizes each of its own tiles exactly.

A shard whose owner holds all values is limited to 64 GiB of input. The usual 2,000 files would have given shards of 436 GB: two for some of 600 owners and
one for the others, and none for a node without a large disk.

zstd's streaming and bulk interfaces give different bytes, so a shard's large chunks always use the streaming one, in memory too.

## Options weighed

- **Tiles of 75 x 75 (8.9 GB).** `plan` gave two passes on 600 nodes of 4 GiB and 2 TB, where 24, 32 and 50 cells a side gave one.
- **Several sub-shuffles side by side in space.** Each would read the whole archive.

## The widest gang

The limit of 300 came from journal 020. The square root of the input already limits a gang, to 1,455 for a full-size year, so the constant is gone.
Two years get 2 x 300 of 600 nodes as before, and 2 x 500 of 1,000. The latter has only run in the scheduler's tests.

We guessed that the constant made a rechunk of the archive read it twice. It did so only in `plan`: the scheduler already added owners to save a pass, and the
estimate did not. It now does.

## Not done

A reader still makes a block for each tile from each batch. Series of 10 x 10 that a user asks for are pieces of 400 bytes, which only a streamed, coalesced tile would mend.
Blosc and `gzip:1` cannot be streamed, and keep a file for each large chunk.
