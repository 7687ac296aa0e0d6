# 2060: The reader's log may borrow memory, and what a wide gang costs on one machine

Subsystem: The shuffle, and its speed

## The problem

One year of 1500 x 3000 (158 GB) on 32 quiet cores, with release builds in three turns. Every node has an address of its own, and all answers were checked.
The 16 nodes have two threads and 5.5 GiB each, and the 255 have one thread, 352 MiB and 196 MiB of scratch.

| Core-seconds a GB | 0.6.0 | 8cd4af79 |
|---|---|---|
| p90 on 16 nodes | 1.75, 1.95, 1.80 | 2.15, 2.12, 2.19 |
| p90 on 255 | 6.90, 7.34, 7.20 | 5.35, 5.85, 6.01 |
| The ratio; the target is 1.5 | 3.9, 3.8, 4.0 | **2.5, 2.8, 2.7** |
| Mean on 16 | 1.61, 1.69, 1.57 | 1.69, 1.65, 1.71 |
| Mean on 255 | 6.89, 7.01, 6.38; 56% sent | 1.56, 1.72, 1.88; 2.2% sent |
| The ratio | 4.3, 4.2, 4.1 | **0.9, 1.0, 1.1** |

**The p90 misses, and on 16 nodes it is a fifth slower than 0.6.0:** 11.6 to 12.5 s against 9.9 to 11.2. That flatters the ratio too.
The cause of that was not profiled. Readers now copy and checksum every block into [the log](1301-the-readers-log.md), and owners make more pairs of bounds ([1402](1402-the-owners-roofline.md)).

On 255 nodes no kernel of the filter took over 4% of the time. The operating system took a third, much of it to wake threads, and 11% of the input was spilled.

## The cause

Sixty nodes of 200 MiB and 50 MiB of scratch show the same cost on eight cores, for 18 GB. With 600 MiB each they took 3.5 core-seconds a GB in place of 6.1, and made a fifth of the writes.
So it was the lack of memory, more than the width.

Owners borrow all optional memory for their blocks. A log could keep a sixteenth of the pool, but had no right to get it. Without a segment it wrote each entry to scratch by itself, padded to a page.
Once scratch was full it sent each block in a frame of its own, after a scan of all its entries.

## Options

Those 60 nodes on eight quiet cores, in three turns, without LTO. All gave the same bytes. Each row adds to the one above.

| | Core-seconds a GB | Seconds | Sent |
|---|---|---|---|
| As it was | 6.31, 5.93, 5.74 | 15.8, 14.9, 14.5 | 8.8% |
| The scan goes on where it stopped | 5.29, 5.22, 5.21 | 13.4, 13.5, 13.1 | 8.8% |
| **The log may borrow its sixteenth from the memory that owners leave free** | 3.62, 3.81, 3.84 | 9.3, 10.0, 9.8 | 9.3% |
| Blocks linger four times as long, and wait for 16 times the bytes (the commit "Try a longer wait for fuller frames") | 3.40, 3.40, 3.37 | 8.5, 8.8, 8.6 | 10.6% |

The last row saves a tenth here, but sends a seventh more. On separate machines 1% of the input costs 3.5 s ([1401](1401-quantile-bytes-in-a-wide-gang.md)), so it was left out.
One async thread in place of two gave 3.36 for 3.43, in single runs on a busy machine, and was not kept.

**The limit.** Four nodes of two threads take 1.2 core-seconds a GB for this input, so the ratio is still about 3. Owners this small spill all that they get, and 820,000 writes remain, against 235,000 with ample memory.
Each write to a disk also asks for its free space, which took 3% of the time. A frame wakes threads at both ends, and here holds a few KB. The 255 nodes were not measured again after these changes.

## A job over 45 years

On 600 addresses, the start of a p90 of the full archive passed a limit of 32 GB for all nodes together, and was stopped. Whether that was the job of two years or that of 45 is not known, nor what held the memory.

Twenty nodes stayed under 40 MB each, but had not begun to read the 45 years after 60 s. Over half of their time went to the inventory, which turned 400,000 missing blocks into batches anew for each of 341 shards.
It now reuses the previous shard's answer. **Wrong guess:** that they built the set of expected blocks anew for each shard.
A sixth went to each tile's schedule of bounds, which is left: it shrinks with the gang's width.

## One large node without a disk

With 32 threads, 64 GiB and no scratch, the p90 of 158 GB took 29 s or more, and kept 14 cores busy. So did 0.6.0. Sixteen nodes take 12 s on those cores. The mean took 10 to 13 s, and with 0.6.0 20 to 22.

With eight threads, 25 GB were read once in 5 GiB, and in 10 GiB, with 70 to 75% of the cores busy. A quarter of that time went to switching and waking threads.
A lone node hands each frame from its reader's thread to another, which may then wait for a tile that is being pruned. That this is the limit is inferred. No change was tried.

## What other requests send

Sixty nodes with addresses of their own and 352 MiB each, for 8.9 GB. The values of these results were not checked.

| Yearly mean | Variance | Mean weighted in time | By area | Monthly climatology | Deviation by hour of day |
|---|---|---|---|---|---|
| 1.4% | 1.9% | 1.9% | 0.2% | 2.0% | 5.3% |

For a p90 of 0.4 GB of random rain, eight nodes on one address sent 18.1%, and on separate ones 18.4%. For snow both sent 10.5%. So the address no longer matters ([1404](1404-nodes-on-one-address.md)).
