# 156: Sending quantile bounds back to readers in fewer bytes

Subsystem: The shuffle, and its speed

Status: partly superseded by [1401](1401-quantile-bytes-in-a-wide-gang.md)

## The problem

`bytes_sent` left out the bounds that go back to the readers. Each reader is sent two bytes a cell for each pair, which in a gang of 126 is 0.77% of the input.
So such a gang made only three pairs, and still sent 2.3% that nobody counted. It is now part of `bytes_sent`, and shown as `feedback_bytes`.

## Options

A step of `1/k` of the distance between a cell's bounds lets `1/k` more values through. A finer step costs every reader a bit. The two balance at about
`k = 1000 / readers`, so a wide gang needs two or three bits a bound, and not eight.

One tile in `bench/speed/quantile_bytes.py`, p90 with 126 readers. Sent, in % of the input, with the feedback's part in brackets. CPU time is the reader's, on a **busy** machine.

| Bounds as | Synthetic | At full size | Smooth | CPU at full size, ms |
|---|---|---|---|---|
| A byte each (56d4b712) | 10.0 (2.3) | 9.7 (2.3) | 7.9 (2.3) | 98 |
| Coarser steps, bit-packed, and unpacked for each block (never committed) | 8.5 (1.1) | 8.0 (0.9) | 7.2 (1.7) | 225 |
| **Coarser steps in a byte each, with zstd on the way** | 8.4 (0.9) | 7.9 (0.7) | 6.9 (1.5) | 92 |

The bit-packed form would also have saved the readers' memory. But at full size a block is one hour, so any work on bounds is done as often as that on values. We did not tune it.
zstd is undone once for each message. In a NumPy model, differences between neighbouring cells saved another third on the smooth field and nothing on the synthetic one. They were not built.

Cheaper messages let the schedule make one or two more pairs of bounds.

## Measured

Sent with feedback, in % of the input, before → after. Bounds take effect at once here, so a cluster sends more.

| Field | p90: 8 readers | 32 | 126 | Median: 8 | 32 | 126 |
|---|---|---|---|---|---|---|
| synthetic | 6.6 → 6.4 | 7.5 → 6.9 | 10.0 → 8.4 | 9.8 → 9.8 | 11.1 → 10.3 | 13.8 → 11.7 |
| the same at full size | 6.4 → 6.2 | 7.4 → 6.7 | 9.7 → 7.9 | 9.1 → 9.0 | 10.3 → 9.4 | 13.0 → 10.4 |
| smooth | 4.9 → 4.8 | 5.8 → 5.6 | 7.9 → 6.9 | 7.6 → 7.6 | 8.7 → 8.5 | 11.1 → 10.3 |
| rain | 7.2 → 6.9 | 8.1 → 7.3 | 10.1 → 8.2 | 1.7 → 1.3 | 2.3 → 1.3 | 3.8 → 1.5 |
| sea with gaps | 4.5 → 4.3 | 5.3 → 4.8 | 7.1 → 5.7 | 6.8 → 6.7 | 7.7 → 7.2 | 9.6 → 8.2 |
| packed as int16 | 10.5 → 10.0 | 12.2 → 11.4 | 16.5 → 13.8 | 15.8 → 15.8 | 17.7 → 17.1 | 23.1 → 20.9 |

**A wide gang still misses 7% and 10%.** The synthetic field has 16 bits of noise in each value, and the margins need about 8% of the values, whatever the code.

Whole jobs: one synthetic year of 57 GB, on one-thread nodes at different loopback addresses of one quiet VM of eight cores. Single runs, in % of the input.

| Nodes | 56d4b712, without its feedback: p90; median | That feedback, from the table above | Now, with feedback |
|---|---|---|---|
| 8 | 6.95; 9.8 | 0.3 | 6.97; 10.3 |
| 32 | 8.2; 12.0 | 1.0 | 8.6; 11.9 |

The rest, over one tile's figures, is bounds that come late.

## The loose start

Nothing here shortens it. [116](116-pruning.md) estimates that a sample in a byte a value, or bounds from neighbouring cells, save next to nothing. Neither was built.
