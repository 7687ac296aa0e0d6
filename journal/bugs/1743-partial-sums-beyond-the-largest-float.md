# 1743: Partial sums beyond the largest float

Subsystem: Reductions, expressions and climate indices

**The problem.** A year's exact sum is stored as `float64` terms ([1561](../1561-plans-for-updates.md)). Above 1.8e308 the first term was infinite, although the mean, or the sum of all years, is finite.

| Option | |
|---|---|
| Scale all terms down | The smallest would lose bits. |
| Scale the first two layers | The merge collapses the axis of terms, and does not know a term's layer. |
| Repeat the largest float | That takes up to one term for each value. |
| **A flag in the term** | Chosen. From 2^960 on a term has 52 bits, and its lowest says that it was divided by 2^64. |

`float64` still takes 41 terms, and smaller terms keep their bytes. The accumulator already had 64 bits of headroom, and could add an exact product.
