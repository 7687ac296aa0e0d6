# 1401: The bytes that a quantile sends in a gang of 255 or 600

Subsystem: The shuffle, and its speed

## The problem

On 255 small machines each 1% of the input that is sent costs 3.5 s, and a full-size p90 sent 10.7%. This entry supersedes the constants of [156](156-smaller-feedback.md).

`bench/speed/quantile_bytes.py` runs one tile through the exchange. It used to give all readers new bounds at once. Now a reader gets them in answer to its next block, as in a gang.
A reader that puts several hours in a frame gets them later still, so a cluster sends more than these figures.

**Wrong guess: that bitmaps are most of it.** An average filtered block of one hour, with 255 readers:

| Bytes | Values | Both bitmaps | Headers |
|---|---|---|---|
| synthetic, at full size | 1,300 | 151 | about 120 |
| smooth | 1,133 | 163 | about 120 |
| rain | 1,472 | 234 | about 120 |

A third of the synthetic bitmaps is the places of random NaNs, which no code shortens. So a better code could save about 0.15% of the input, and none was built.
Counts in place of bitmaps take at least half a bit an element with six hours, where the bitmaps take 0.2.

**The floor.** Bounds from a share `s` of `N` hours pass `2 z sqrt(p (1 - p) (1 - s) / (s N))` of the values, with `z` = 6.8. Tightened after every hour, that is 6.9% of a p90's values.
At 17 bits each and with the rest of the block, it is about 4.9% of the input. What a wide gang sends beyond that is the price of few and late bounds.

## Options

Sent with feedback, in % of the input, for 255 and 600 readers. *Fine* is the smooth field on a grid eight times as fine. Each row adds to the first one only, unless it says otherwise.

| | Synthetic | Smooth | Fine | Rain |
|---|---|---|---|---|
| Before (3c66dc709): three and two pairs of bounds | 9.4, 11.2 | 8.7, 11.1 | 6.2, 7.2 | 9.7, 11.8 |
| The schedule knows that bounds come late; steps by a group's harmonic mean width | 9.4, 10.8 | 8.7, 10.9 | | 9.6, 11.3 |
| That, with four and three pairs | 8.8, 11.3 | 8.9, 11.8 | | 9.5, 11.1 |
| The third row, with one code for 8, 32 or 256 cells where it pays (c5ee7a415) | 8.7, 10.9 | 9.1, 12.3 | 6.0, 7.9 | 9.5, 11.1 |
| The third row, with one-sided bounds rounded coarsely too | 8.2, 9.9 | 8.5, 10.8 | 5.5, 6.6 | 9.6, 11.0 |
| The fifth row, with differences of neighbouring codes (never committed) | 8.2, 9.9 | 8.2, 10.2 | 5.5, 6.6 | 9.5, 10.9 |
| **The fifth row, with five and four pairs and coarser steps (ffac87b38)** | **7.9, 9.3** | 8.7, 11.2 | 5.5, 6.6 | 9.6, 11.3 |

A sample of under 220 hours gives a p90 no upper bound, and bounds without one were sent at a full byte each. That made early bounds dear, and hid the gain of all other changes.
The width of such a cell now reaches to its greatest key. A p99 never has an upper bound: with 255 readers it fell from 6.4 to 4.6%.

Differences help only on a coarse grid, which is too small for a wide gang. The last row is not the best for the smooth field, but it also holds least ([1402](1402-the-owners-roofline.md)).
Sixteen readers send 6.4% of the synthetic field, for 6.6%. `min_inputs_for_feedback` fell from 12 to 4, since it turned bounds off from 731 readers on.

## What is left

Four fifths of the bytes are values, of which one in 500 matters. Readers could send three or four bits of each, keep the rest in their log, and be asked at the end for the few that matter.
We estimate 3% of the input. It needs a second round of messages, and a lost reader's inputs would be read again, so it was not built.
