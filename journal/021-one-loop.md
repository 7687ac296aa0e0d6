# 021: One loop for reading, several passes and every repair

Subsystem: The shuffle, and its speed

Status: partly superseded by [1320](1320-recovery-without-a-barrier.md)

## The problem

A sub-shuffle must survive lost readers, lost owners, lost leaders, damaged frames, damaged spill and
cut-offs that were too high, and must run in passes when it does not fit. Written as seven mechanisms,
each would need testing against the other six.

## Options

**The leader keeps the books.** Readers report what they delivered to whom; the leader works out what a
loss costs. This needs state for each batch and owner, which a new leader does not have, and it believes
readers about what owners hold. Not built.

**Owners are asked.** The leader deals shards, asks each owner which batches it lacks, has those read,
and asks again. A reader promises nothing. Any owner may drop any shard at any time and say so. Built
(`430fb8c`). The first read is the case in which everything is lacking; a new leader is the case in which
something is already held. The same trick serves the coordinator: it never looks for manifests, since a
leader that finds one is simply done.

It costs one extra round of calls after the last read, which overlaps with finishing. A tiny request
still takes about 50 ms.

## What follows from it

- **The unit of delivery is a parcel**, one batch's debt to one tile. Batches are fixed for an attempt, so
  a repeat is always a whole repeat, and no receiver ever has to ask for part of one.
- **The merge tree has two levels.** Readers fold a batch, and each tile's owner merges the folds. We
  expected to need a deeper tree. But a deeper one sends the same bytes, since every node still sends every
  cell once, and it adds nodes whose loss costs other nodes' work. With tiles spread over owners, the two
  levels are a reduce-scatter, which is the least that can be sent. A yearly mean of 300 x 600 sends 3% of
  its input. What a deeper tree would buy is a smaller fan-in for a result of very few tiles.
- **Credits are implicit.** An owner takes a frame off its socket only when it has memory for it, and a
  link carries one frame at a time. Explicit grants would cost a round trip for each frame and say nothing
  more. A busy owner sends a byte a second, so that it is not taken for a silent one.
- **A tile's spill is one stretch of a sparse file**, as long as the tile can ever need. There is no
  allocator, the file cannot outgrow its reservation, and a tile is read back in one sweep. Where scratch is
  too small the same stretch lies in memory, so passes need no second code path.

## Wrong guesses

- Owners made cut-offs even when readers did not sieve, from a sample in time order. Half the shards
  failed their proof and were read again. The answer was right, which is how the first real run tested the
  repair of a missed cut-off by accident (`9bb674a`).
- An audit waits for tiles, which may be writing to a slow disk, and the member did not report meanwhile.
  A slow disk would have looked like silence (`9bb674a`).
- The slack for what libraries allocate was an eighth of the budget, at least 12 MiB. The promise check saw
  a 96 MiB node 10 MB over: code pages, the S3 client, and freed small buffers that glibc keeps. It is now
  24 MiB and a tenth, and the heap is swept when freed buffers could matter (`9a4ba0f`).
