# 004: Exact quantiles: selection kernels, and bounds that filter values at the readers

Subsystem: Reductions, expressions and climate indices

## The problem

A byte costs about ten times more to send than to select, so the main job can only pass the wire's limit by sending
less. The kernels must then be cheap enough not to give that gain back.

All figures are GB/s of input on one core, for one tile of 8760 x 75 x 75 `float32` (`cargo bench -p gridshift-reduce`).
**They were taken on a busy machine** (load 20 to 60 on 32 virtual cores), and runs differ by a fifth and more. Compare them with
two lines of the same run: a copy did 7.0, and a plain transposition followed by `select_nth_unstable` did 1.1.

## Cut-offs

After 3% and 10% of a year, in random order, the owner gives each cell a floor. A Chernoff bound on the sample puts the floor
below the answer in all but one case in 10^10 or fewer, for any data. Readers send what lies above it, what is missing, and a bitmap, so whatever is
not sent is valid and the owner counts it. A median also gets a ceiling and a second bitmap. The bound only saves
time: an answer is accepted only if it lies between the last cut-offs, and parcels name the cut-offs that they went through,
so that an owner cannot prove against older ones. Otherwise the tile is redone.

| Data | Bytes sent, without the cut-offs themselves |
|---|---|
| 90th percentile: `float32`, `float64`, packed `int16` | 25.6%, 23.9%, 29.1% |
| median | 30.9% |
| 90th percentile, chunks of 24 hours (stages at 10% and 30%) | 51.6% |
| chunks of a month | no stages: the bound cannot pay |
| 95% zeros, or 99% missing | under 108%: ties and missing values are all sent |

## What was tried

| Step | reader, sieved | reader, plain | owner, sieved | owner, plain |
|---|---|---|---|---|
| Sieved rows expanded to full vectors, then transposed 16 x 16 like plain ones (6e006b3) | 4.3 | 3.2 | 2.7 | 1.7 |
| The ends of the columns prefetched (0dce3a2) | 4.5 | 3.2 | 2.9 | 2.3 |
| Sieved keys scattered one by one; the reader's output prefetched; long columns bracketed by a sample (849d838) | 6.0 | 5.2 | 3.0 | 2.3 |
| With ceilings, in the full run below (3d772fb) | 5.8 | 6.1 | 3.0 | 2.6 |

- **Slab width.** Sieved, at 32, 64, 128, 256, 512 and 1024 cells: 1.1, 1.8, 2.2, 2.9, 2.7, 2.5. Plain: 0.9, 2.3, 2.2, 2.1, 2.1, 1.7. It is 192.
- **Wrong guess:** that scattering only the fifth of the keys that arrive would halve the owner's time. It did as well as
  expanding and no better: both wait for stores to the columns. It stayed because it needs one vector operation less.
- **Wrong guess:** that the plain reader waited for its input. It waited for its output, and prefetching that nearly doubled it.
- Bracketing long columns gained nothing that this machine could tell from noise. Measure it again on a quiet one, and remove it if that holds.
- Working out the geometry once for all the hours of a batch took a reader of 10 x 10 tiles from 0.6 to 2.4.

## Where it stands (3d772fb)

| | reader | owner |
|---|---|---|
| 90th percentile, sieved (the owner's cut-offs included) | 5.8 | 3.0 |
| the same in batches of 1 hour; in 10 x 10 tiles | 5.1; 1.8 | 1.8; 1.8 |
| the same with time last; packed `int16`; `float64` | 3.8; 2.1; 5.5 | 1.2; 1.2; 4.7 |
| the same on AVX2; on no vector instructions of ours | 4.2; 1.2 | 2.6; 1.1 |
| 90th percentile, plain | 6.1 | 2.6 |
| median, sieved; plain | 4.9; 6.3 | 1.9; 2.5 |
| rechunk | 6.1 | 5.6 |

The aim for the sieved owner was 8, and it is missed. Of its 60 ms or so for a tile, the scatter takes 19, selection 10,
waiting for parcels 7, listing the bitmap 6, and the rest is spread thin. Sieving a median costs the owner more than it saves
there, so it pays only where the wire is the limit. Parcels laid out in strips of cells might help most: the owner now
enters every row once for each slab.

Where a cell's values do not fit in the room, or spill would be read too often, selection holds no values: it fixes one byte of each
answer in each pass (`select/radix.rs`). Its speed has not been measured, and the weight of 3 that chooses it is a guess.
