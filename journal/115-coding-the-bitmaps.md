# 115: Compressing a quantile's bitmaps, and what else it sends

Subsystem: The shuffle, and its speed

## The problem

A p90 sent 11% of its input and a median 15%. The targets are 7% and 10%. We believed that the two bitmaps were half of that.

**Wrong guess.** They are 6.3% before compression, but the bit-packing of [028](028-squeezed-parcels.md) already shrank them.
`bench/speed/quantile_bytes.py` runs one tile through the exchange alone, where a p90 sent 8.6%, and the best code for the bitmaps saves only 0.5 of that.
The rest of the 11% was bounds that came late ([117](117-bytes-under-load.md)), and the frames that a node sends to itself, which were not compressed.
So most of the gain came from tightening the bounds more often ([116](116-pruning.md)).

## Options

Sent, in % of the input, for the p90 and the median, with the three bounds of that time. A block has six hours, or one at full size.
CPU time is that of reader and owner for the synthetic p90, on a **busy** machine: differences under a tenth mean nothing.

| Bitmaps as | Synthetic | At full size | Smooth | Rain | Sea with gaps | CPU, ms |
|---|---|---|---|---|---|---|
| Bit-packed bytes, as before (3e0eecae) | 8.6, 12.8 | 9.0, 12.6 | 6.4, 10.2 | 9.3, 2.9 | 6.0, 8.9 | 121 |
| Entropy coding, by zstd (6fb19ee7) | 8.2, 12.2 | 8.2, 11.7 | 5.8, 9.2 | 7.8, 1.9 | 5.0, 7.6 | 184 |
| Lists of places, and `pext` for `above` (077fb796) | 8.1, 12.0 | 7.7, 10.9 | **6.6, 10.6** | 10.1, 2.2 | 6.5, 9.0 | 132 |
| **Lists of places or of edges (d86e5426)** | 8.0, 11.8 | 7.7, 10.9 | 5.8, 9.0 | 7.9, 1.4 | 4.9, 7.4 | 135 |

The last three also compress the block's preamble and leave out its rank directory, which matters when a block has one hour.

**Wrong guess:** we designed the lists of places from the synthetic field, whose noise scatters the kept values. In a smooth field they lie in bands
along contours, and lists lost to what we had. Edges serve both, need no special instruction, and code both bitmaps with one routine.

**Counts in place of the bitmaps were not built.** A count for each cell takes `log2(hours + 1)` bits for a block: half a bit an element with six hours,
and a whole bit at full size, where a batch is one hour. In a NumPy model, runs code `above` in a tenth of a bit or less. Counts that span batches would be small,
but a repeated batch could then no longer be dropped by its number.

## What is left

A value takes about 18 bits, of which 16 are noise. Missing values are still sent as values, which we estimate at 0.2% of the input.
Bounds are rounded to a byte and not compressed, and `bytes_sent` does not count them: each pair adds 0.006% of the input for each reader of the gang.
