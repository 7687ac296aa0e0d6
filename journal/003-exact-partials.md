# 003: Exact sums and variances, whatever the order of merging

Subsystem: Reductions, expressions and climate indices

## The problem

Float addition is not associative, so a sum that is merged up a tree depends on the tree. We promise the same bytes
for any number of nodes, any grouping and any retry, and that no element is lost or counted twice.

## Sums

All figures are GB/s of `float32` input on one core, folded at a reader (`cargo bench -p gridshift-reduce`).
They were taken on a busy machine (load 20 to 45 on 32 virtual cores), where a plain copy ran at 6 to 7 GB/s.

| Option | mean | var | Verdict |
|---|---|---|---|
| Compensated (Kahan, pairwise) sums | | | Not built: closer to the truth, but the last bit still depends on the grouping. |
| One 128-bit window a cell, and a big integer when it overflows | | | Not built: two paths, of which the rare one would seldom be tested. A budget must reserve for it anyway. |
| Bins of 32 exponents, one `i128` addition for each value (6e006b3) | 0.9 | 0.4 | Exact, but the loop looked up its bin for every value. |
| The same bins with their halves stored apart, one vector loop for each bin that a run touches (0dce3a2) | 2.0 | 1.0 | **Chosen.** |

A bin is allocated only when a value falls into it, so ordinary data costs 16 to 48 bytes a cell in memory, and a mean
is under 15 bytes a cell on the wire. Sixteen readers that each fold their share of a year send 0.6% of the input.
The price: a run that spans the whole range of `float64` takes one loop for each of up to 64 bins. It is slow, and still exact.

A sum is rounded once, in `fold/total.rs`. A variance is `(n Σx² - (Σx)²) / n²` in integers, where cancellation does no harm.
A 64-bit integer enters as a float and the small residue that the float lost. As in xarray, the sum of a cell that is all
missing is 0, and that of a period with no elements is NaN. The count of an empty period is 0, where xarray has NaN.

## Exactly once

A parcel names the batches that it covers, and a merge or a finish refuses an overlap or a gap. Counting elements is not
enough beside that: one hour sent twice and another never gives the right total. So each piece also adds a *footprint*:
the product, over its axes, of the difference between hashes of its two ends. Those telescope, so the pieces of any
partition add up to the footprint of the tile, and other sets of pieces almost never do. It costs 8 bytes a parcel.

## Quantiles

Values become integer keys in a total order. Scaling is monotone, so packed data is selected as stored and only the
answers are scaled. (This assumes a finite scale and offset.) The partial of a high quantile is each cell's top
`ceil((1 - q) n) + 3` keys and its count. Without the 3, the table of NumPy's answers fails.

## How we know

One suite, `crates/reduce/tests/suite`, draws tiles of 1 to 5 dimensions in every type, with ties, signed zeros,
subnormals, infinities and overflow. It packs, sieves, folds and merges them at random, on a random instruction set at
each step, and compares the bits with sorted lists and big integers. 6,000 cases passed at 3d772fb, and 1,500 with damaged
parcels did not panic. All 13 quantile methods and ten CF encodings are checked against recorded answers of NumPy 2.4.6
and xarray 2026.9.
