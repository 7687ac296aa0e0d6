# 028: Bit-packing the blocks that are sent

Subsystem: The shuffle, and its speed

## The problem

On one-core VMs a rechunk reached 56% of the wire limit, where 70% is needed ([022](022-many-machines.md)). Blosc took a
fifth of the processor. Its work was undone on arrival, so owners held and spilled more than had been sent.

## A packing of our own (d0a4ff0)

Each block of 256 values keeps only the bits that its spread needs. Its least and its greatest value get codes of their
own, so a NaN, a fill value or a dry cell does not widen it. Low bits that all values share are dropped, and a value that
fills a quarter of a block becomes a bitmap. The `bitpacking` crate takes only whole blocks of 32-bit words; ours are of
four widths and any length, and the loops are forty lines.

From `bench/squeeze.py`, on one core of a **busy** Xeon with AVX2 code, the best of 20. Air, sea, ocean and satellite are from
`iris-sample-data`. Blosc is numcodecs' build, on whole arrays; ours works on parcels that lie in the cache.

| Field | Bytes left: Blosc | ours | GB/s there and back: Blosc | ours |
|---|---|---|---|---|
| synthetic | 0.64 | 0.55 | 1.3, 2.1 | 6.7, 8.6 |
| air | 0.63 | 0.63 | 1.5, 3.1 | 5.3, 6.5 |
| air, fine grid | 0.51 | 0.45 | 1.6, 3.5 | 6.7, 8.6 |
| air, rounded to 1/512 K | 0.55 | 0.44 | 0.8, 2.0 | 6.7, 8.5 |
| air, anomalies of both signs | 0.64 | **0.73** | 1.3, 2.6 | 5.1, 6.7 |
| air, as float64 | 0.37 | 0.32 | 1.3, 2.9 | 4.4, 8.7 |
| air, packed int16 | 0.94 | 0.88 | 0.9, 3.5 | 4.8, 6.7 |
| sea, with land | 0.48 | 0.45 | 1.4, 2.3 | 4.0, 7.1 |
| ocean model | 0.49 | 0.46 | 1.0, 2.9 | 3.7, 7.2 |
| satellite | 0.68 | 0.65 | 2.4, 5.7 | 4.8, 6.2 |
| scattered rain | 0.20 | 0.11 | 0.7, 1.4 | 3.1, 12.5 |
| random bits | 1.00 | 1.00 | 3.3, 10.6 | gives up at 14 |

**Wrong guess** in 022: that such a packing would save less than Blosc. A parcel now stays squeezed in its owner's memory
and spill, and so does a merged tail. Reservations still count it at full size, so any data fits as before.

## On 16 one-core VMs

950 x 1900, with 080f9c2 and 499f516 (built just before its last rebase) in turn. Each turn starts new processes, and runs the three jobs in this order.
Figures are MB/s of input for each node. The two gave the same bytes for one 90th percentile.

| | Before | After | Share of the wire limit: before | after |
|---|---|---|---|---|
| wire limit | 181, 194, 200 | | | |
| 90th percentile, in new processes | 247, 267, 285 | 289, 298, 331 | 1.37, 1.38, 1.43 | 1.60, 1.54, 1.66 |
| the same again | 288, 307, 318 | 324, 346, 345 | 1.59, 1.58, 1.59 | 1.79, 1.78, 1.72 |
| rechunk into a sink | 99, 108, 110 | 154, 167, 175 | 0.55, 0.56, 0.55 | **0.85, 0.86, 0.88** |

The rechunk sends 57% of its input, for 67%, and spills 18%, for 59%. On VMs that had just started, the packing alone gave
283 for the 90th percentile, once; the wire limit was 199 two minutes later. None of this was repeated on 64 VMs.

The steps, as single rechunks. The first figure is from new processes, and the second from a repeat in the same ones.

| Step | MB/s | |
|---|---|---|
| squeezed parcels | 122, 160 | Frames had shrunk to half a megabyte. |
| TLS writes of 1 MiB and reads of 256 KiB, for 64 KiB | 125 | **Wrong guess.** Never committed. |
| 3 MiB of input for each frame (499f516) | 147, 194 | Kept, for gangs of more than eight. |
| 4 MiB | 143; with the larger TLS buffers 147, 199 | No better. |
| 4 MiB, and `--memory 1100MiB` | 172 | It spills 49%, and is faster. |

Batches four times as large did nothing for the 90th percentile (320, 320), since more travels before the cut-offs.

## On one machine

An idle EPYC guest, 16 cores, 12.6 GB, in turn; the least and the most of six runs, every answer checked.

| Job | Nodes | Not squeezed (0c3186b): s | GB | Squeezed (41f491c): s | GB |
|---|---|---|---|---|---|
| rechunk, zstd:1 | 1 | 3.84 to 4.28, and a first 7.68 | 12.4 to 14.8 | 3.55 to 4.23 | 9.5 to 10.1 |
| | 4 | 5.18 to 5.75 | 13.0 to 13.5 | 4.44 to 4.71 | 10.3 to 10.8 |
| 90th percentile | 1 | 1.62 to 1.85 | 2.2 to 2.3 | 1.62 to 1.90 | 2.8 to 2.9 |
| | 4 | 1.99 to 2.27 | 2.4 to 2.5 | 1.82 to 2.08 | 3.0 to 3.1 |
| median | 1 | 1.92 to 2.43 | 2.6 to 2.7 | 2.17 to 2.47 | 3.8 to 4.2 |
| | 4 | 2.41 to 2.54 | 2.8 to 2.9 | 2.32 to 2.61 | 3.6 to 4.4 |

A reduction expands a whole tile on each core, so within a machine only a rechunk is squeezed (709aa7f).

**Staggered merges lost** (817ce3d). Each tile merged early once, at a point of its own. Without cut-offs the 90th
percentile then took 4.52 to 5.05 s for 4.45 to 4.88 on one node, and 6.61 to 6.87 s for 6.06 to 6.36 on four, though in
a third less memory. It was not tried on crowded machines, where merging owners are taken for slow.

## What it broke

With fewer bytes to send, a year on a slow link often ended before its owner was named: the fault test's bound was passed
in 7 of 24 runs on a **busy** machine, and in none of 8 before. The leader now allows for the time that readers take to
notice (8e10b04): none of 19. Then one simulated seed named its slow owner after 72 s, because blame flickered. A culprit now
stays one until readers wait for it less than half of the time (d5ec250): 11 to 17 s over 24 seeds.

## Fuzzing

`make fuzz` ran `squeezed_parcels` for 8 minutes on one core, at a38c212: 6.3 million inputs reached 651 edges, and none failed. The cluster's
`control_messages`, which carry the new premises ([031](031-stale-plans.md)), took 1.5 million in 3 minutes, and none failed either.

## What is left

- **First touches.** Clearing pages was a third of one node's profile while a new process filled its memory. On these VMs
  the disk is cheaper than memory that was never used. An owner could time both and choose; that was not built.
- The pause between two years was not worked on, and the 90th percentile's aim of twice the wire limit is still missed.
- Squeezing is not fused with the gather or the sieve: each parcel passes through one buffer in the cache.
