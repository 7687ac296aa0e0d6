# 022: The main job on 64 machines, beside the network's limit

Subsystem: The shuffle, and its speed

Kind: measurement

The main job on 64 one-core VMs: two synthetic years of 1900 x 3800, 506 GB. The wire limit is the
median of `all-to-all` on the same machines, minutes apart: 171 to 175 MB/s a node, and anywhere from
52 to 303 for a single one. On these VMs the network costs CPU, a quarter of which the host takes.
Every figure is MB/s of input for each node, from submit to commit.

| Step | 8 VMs | 16 VMs | 64 VMs | |
|---|---|---|---|---|
| cut-offs, as first built (9bb674a) | 122, 148, 143 | | | Wire limit 205. One run read the input 1.7 times. |
| an owner that is behind stops reading | 189, 229 | | 126, 153 | |
| batches that grow, up to 6 chunks | | | 153, 106; with CUBIC 154, 165 | No gain yet: see *Two years at once*. |
| strict precedence, direct spill (9a4ba0f) | | 237, 244 | | Wire limit 172. |
| frames compressed (21ed671) | | 281, 324, 300 | 201, 268, 255 | The first run is on cold nodes. |

The 8 and 16 VMs ran smaller grids. The steps without a commit were folded into 9a4ba0f. The clusters
of the first three rows and of the last two were different machines, and no two versions were timed
alternately, so only the large differences mean anything.

## Where the time went

**The slowest machine.** Seven nodes were 35 to 45% idle and one was not. All owners receive the same,
so the slowest sets the pace. It also read as much as the others, because all were held back alike.
Readers pull batches, and we had assumed that this would balance them. It does only if the slow one
is slow at *reading*. Now the leader gives no batch to a node whose owner lags two thirds of the
others. Reading and sending are over half of a node's work, so that is enough for a machine of
half the speed.

**Small frames.** At 64 nodes a batch was one chunk, and a sieved frame 100 KB. The network took 48%
of the CPU, where its bytes alone would explain 25%. Batches now grow to fill frames, but start small
(what is in flight when cut-offs are made travels whole) and end small (the last one is waited for).

**Two years at once.** That gained nothing at first. A plot of progress showed 350 MB/s a node for
most of the run and 65 for twelve seconds, exactly while 2% of the input was spilled. Two faults met:

- While the first year waited for its slowest owner, the second used the idle turns. So both were
  held at once, and memory ran out. A second priority semaphore, held until a batch was acknowledged,
  still leaked whenever the leader was slow to answer. What works is blunt: no attempt reads while one
  ahead of it has batches left (`budget/precedence.rs`).
- Spill went through the page cache, and fresh pages cost 1 to 3 ns a byte here. Long runs now go
  straight to the disk. A rechunk that spills 60% went from 57 (on 8 VMs) to 97 (on 16).

**Congestion control.** CUBIC in place of BBR gave 244 against 229, and 165 against 153. That is within
the noise, and it is not ours to set.

## Fewer bytes on the wire

| | bytes sent | 90th percentile, 16 VMs | rechunk, 16 VMs |
|---|---|---|---|
| every value | 100% | cannot pass the wire limit, 172 | 97 |
| every value, compressed | 67% | | 105, 120 |
| cut-offs | 27% | 237, 244 | |
| cut-offs, compressed | 16% | 281 | |

Both are kept. Compression is Blosc's byte shuffle with LZ4. It takes 22% of a node's CPU in a rechunk,
which a fast network would not repay. So a frame is compressed only if it leaves the machine and
frames are backing up. Its ratio is that of temperatures; noisier fields will gain less.

## Telling a slow owner from the slowest

| Rule | What happened |
|---|---|
| Its frames take five times as long | Not built. Any bottleneck gathers the whole queue, however narrow its lead. |
| Frames queue at it 60% of the time, and at the median owner under 15% | Moved the work of healthy VMs (1.7 times the reading), and took 33 s to notice a link that was ten times slower. |
| Readers spend three quarters of their time waiting for it alone (9a4ba0f) | Right on both counts. But with 1,000 nodes on 64 cores, owners that spilled for 3 s were taken for slow: 43 in three minutes, and 1.64 times the reading. |
| The same, once it has lasted a quarter of the pass (028e815) | 11 in seven minutes, and 1.16 times the reading. Kept, and still not zero. |

## What is missed

The plain rechunk reaches 56% of the wire limit, against a target of 70%. It must spill 62% of a year
that is larger than memory, and no core is idle: by `perf` about a fifth is compression, and most of the
rest the network and the host's share. A compressor made for this one purpose would cost a fifth as
much and save less; we estimate 10% from it, and did not build it.

On cold nodes the 90th percentile misses its target too (1.18 times the wire limit), because a gigabyte
of memory is touched for the first time. The two years do not overlap well either: reading nearly stops
for about three seconds while the first is finished and the second takes its sample.

TLS was not switched off for a comparison. AES is 1.3 to 2.4% of the profile, and its copies perhaps as
much again.
