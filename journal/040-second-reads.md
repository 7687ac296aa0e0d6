# 040: Why the store served extra bytes, and what a lost node costs

Subsystem: The shuffle, and its speed

Kind: measurement

Status: partly superseded by [1320](1320-recovery-without-a-barrier.md)

All figures are from one **very busy** machine (a load of 25 to 200), in network namespaces. None of this was run on VMs here.

## Where the store's extra bytes came from

On 16 VMs the S3 server sent up to 1.066 times the input. We put versitygw behind a link of 5.5 Gbit/s, with the VMs' packets of
60 KB, and counted at its interface, in its log and in its TCP counters. The input was 22 GB of zstd, in chunks of 1.3 MB.

**It was TCP, sending packets again.** Each of a node's two turns fetched 16 chunks at once. 512 connections overflow a queue
even with their smallest windows. Some then starve: single batches took 15 s among others that took 2. The leader rightly had
those read again, and with them all that waited for them at the dock. Other requests were few, or had no body.

| Served, as a multiple of the input | Queue of 150 ms | Of 20 ms | Chunks read twice, at 20 ms |
|---|---|---|---|
| 16 at once (2435897) | 1.214, 1.201, 1.213 | 1.450, 1.427, 1.450 | 4.6 to 5.8% |
| 10; 8 (by a switch, never committed) | 1.087 | 1.362 | 4.1% |
| 4 | 1.007 | 1.283 | 2.5% |
| 2 | | 1.166 | none |
| **5, and no frame waits for an overtaken batch (6ea3408, run at 0f74cef)** | **1.007, 1.008, 1.009** | 1.268 | 0.4% |

A turn now keeps 8 MiB in flight, in 4 to 16 requests. The time stayed within a tenth of the link's. Both queues are harsher
than the VMs' path, whose counters nobody read, so that this was the cause there is an inference. A short queue still
overflows. By calculation 8 MiB hide 50 ms for a core; no distant store was tried. We had suspected the leader's rule for late reads, and left it as it was.

## A lost node

A killed process is noticed within a fraction of a second, and a machine that vanishes after 4 s, in which reading soon stops. Then:

| What we saw | What was done |
|---|---|
| The audit took up to 2.5 s on slow owners, and no batch is handed out meanwhile. It took each tile's lock, which samples hold. | What a tile lacks has its own lock (0f74cef). Mostly 0.1 to 0.2 s. |
| Batches in flight at the loss needed a round of their own after all others. | They are audited as soon as they have landed (0f74cef). |
| A batch took its routes before it was read. So all that were being read missed the heirs, and were read again. | It takes them afterwards (7e4f3d3). |

`bench/recovery.py`, with zstd and the store as the limit, in turn, with every answer equal to NumPy's:

| | No fault, s | One of 16 killed, s | Ratio; 1.5 allowed | Served; 1.6 allowed |
|---|---|---|---|---|
| b1977ec | 10.22, 10.13, 10.05 | 18.98, 19.16, 18.03 | 1.87 | 1.66 |
| 0f74cef, in an earlier series where b1977ec had 1.72 | 10.07 (median) | 16.68, 16.79, 16.99 | 1.67 | 1.62 |
| **7e4f3d3** | 10.59, 10.18, 10.04 | 15.26, 16.60, 15.42 | **1.51** | 1.45 |

It had grown worse since [017](017-recovery.md), probably with the batches. It **still just misses**, and only replay would do much better.

Where the wire is the limit (`bench/lost_machine.py --grid 475x950 --mbit-s 130`) **nothing was gained**. With a loss at 25% and
43% of two years, b1977ec took 21.7 and 21.8 s, and 7e4f3d3 22.3 and 22.6 s: medians of three, whose ranges overlap. Without a
fault it is 18 to 19 s. With throttled processors the noise was larger than the loss. So the 1.41 of the 64 VMs was not reproduced.

## Tried, and removed

- **Reading on to the end before going back,** so that heirs have cut-offs for the repair, and **resting slow owners during a
  repair** (both in 0f74cef). Together they cost 4 to 7% where the wire is the limit, and showed no gain elsewhere.
- **Making only the lost rows of `synth://`.** It stands for a compressed chunk, so that gain would have been false. Never committed.

Not built: giving heirs the readers' old cut-offs. Also, edge tiles are dealt apart from the others. So on a grid that is no
multiple of the tile, the one range that a repair reads can be most of a chunk.

## Takeovers that counted against the innocent

The promise check saw jobs fail as deadly that had only queued through thirteen takeovers. A record now says whether its job has
had a gang since the last one (86e53de). That must be saved before any node reads, or a deadly input could kill the coordinator
first, for ever. So the gang is booked at once, and told when the record is safe. The test for this found that a successor ordered
jobs by when their records were last written; they now carry their order. A job that has a gang, but must give way
through all thirteen, is still charged.
