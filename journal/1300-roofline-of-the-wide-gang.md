# 1300: The roofline of the wide gang, and what only separate machines can tell

Subsystem: The shuffle, and its speed

Kind: measurement

## The problem

At 1d1c6d4b a full-size year (8.9 TB in 8,760 chunks of 1.01 GB) took 188 s on 255 one-core machines. Late in the job a machine read 560 MB/s, at which the year would take 62 s.

## The limits of one machine

The unit costs are earlier measurements. Making and filtering a GB takes about 1.3 core-seconds. The network of these machines runs on their cores: all-to-all TCP gives a machine
153 MB/s in a gang of 16, 103 in one of 300 and 61 in one of 600, with the core fully used. So the wire's time adds to the cycles, and does not overlap them. Direct writes to the disk run at 1.9 GB/s or more.

| One year, for each machine | 16 | 255 | 600, as two gangs on two years |
|---|---|---|---|
| Hours that it reads | 548 | 34 | 29 |
| Reading and filtering, s | 720 | 45 | 38 |
| Least share sent: sample, band, bitmaps and bounds | 7% | 9% | 9.5% |
| Wire, s | 250 | 29 | 27 |
| Selecting at 0.19 s a GB, s | 105 | 7 | 6 |
| **Floor, s** | 1,075 | **81** | **71** |
| Cells that it owns | 16 million | 1 million | 0.84 million |
| What it holds at most, at 190 values a cell | 12 GB | 0.75 GB | 0.64 GB |
| One chunk, and the bounds of all cells | 1.5 GB | 1.5 GB | 1.5 GB |
| A log of all that it sends, and the disk's time for it | 39 GB, 20 s | 3.1 GB, 1.6 s | 2.8 GB, 1.5 s |

Three things follow.

- 100 s leaves a fifth of slack, so cores must never stand idle, and no byte may be handled twice.
- One hour from every reader is 2.9% of the year, and costs 5 s unfiltered. Each further hour that leaves before the first bounds costs as much again.
- A log costs under 2% if it is written in whole pages, past the page cache. It must not take the owner's memory, of which 3 GiB leaves barely enough.

On 32 cores, 255 nodes have a grid 56 times smaller. A reader then has 240 KB for each owner in the whole job, so there the cost is the number of messages, and not their bytes.

## The questions for separate machines

On one machine a byte on the wire is nearly free, and an idle node gives its core to another. So it cannot show which pacing is best, nor hold a full-size year.
The share of the year that one hour from every reader makes depends on the width, so fewer than about 255 machines would not show it either.

1. With a wire that costs cycles, is it better to wait for the first bounds, or to read on and filter blocks when they leave the log?
2. At full size, where does the core's time go now, and what does the loss of 13 machines cost?
3. The first runs used builds without LTO, and such a build can have far slower kernels. What does a release build take for the full-size year, with default settings, and with 13 machines lost?

Journal 1302 has the answers.
