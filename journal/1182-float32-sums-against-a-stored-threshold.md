# 1182: Comparing float32 sums with a stored threshold fails at an undecided tie

Subsystem: Reductions, expressions and climate indices

It supersedes the rules of journals 701, 840 and 940.

**The problem.** A sum of float32 has more bits here than in xarray, and so has its quantile. Once that quantile was computed or stored, its bits do not say
on which side of it xarray puts a sum that nearly equals it (journal 940). Python guessed from `cell_methods` whether to round it, and some counts differed without an error.

**What was weighed.**

| Option | Why not |
|---|---|
| Every quantile reads rounded sums | A quantile would no longer be that of the values which `compute` gives. |
| The quantile of the rounded sums travels with the result | It needs no second pass, since rounding keeps order. But it is a number for each cell, so an xarray object would need a coordinate that xarray's lacks. Arithmetic or another program would lose or outdate it, so the refusal is needed anyway. |
| Refuse each comparison with a stored float64 when it is written | Also refuses thresholds that tie with nothing, and round ones. |
| **Fail the job at a sum that the threshold does not decide** | Chosen. |

**The choice.** `checked_tie` fails if a sum lies within a relative 2^-23 of the threshold, unless it equals the threshold, or that is a float32 number, against which it is rounded.
Python adds the check where sums meet a threshold that comes from a store or an xarray object. The engine drops it unless the types are those.
Comparisons within one job are as before ([journal 562](bugs/562-sums-beside-their-quantile.md)).

`cell_methods` no longer change a number. They only turn the check off for a threshold that is itself a mean or a sum, such as a climatology. xarray's own has
a rounding error of several steps, so there is no count to reproduce, and a large job would always fail.

**How often it refuses.** In NumPy, 150 series of 5,479 two-day sums, with eight levels and both `>` and `>=`. These are shares of the series:

| Values | The quantile is of | Wrong in 0.6.0 | Refused | Neither refused nor right |
|---|---|---|---|---|
| Rain in tenths | The same years | 1.4% | 18% | none |
| Rain in tenths | Other years | 0.8% | 17% | none |
| Temperatures in tenths | The same years | 4.6% | 55% | none |
| Temperatures in tenths | Other years | 3.6% | 54% | none |
| Temperatures with all digits | The same years | 0.5% | 2.2% | 0.08% |
| Temperatures with all digits | Other years | 0.08% | 0.6% | 0.04% |

One series fails a job, so **on a real grid this comparison always fails until it has an `astype`**. So does that with a stored maximum of sums, which was right.
That is the price. The error names three casts, of which two keep the stored threshold.

**What is left.** The last column: an interpolated quantile that by chance has no more bits than a float32, or exactly those of a sum. Refusing those would refuse `sums > 0.0`
for an array of zeros, and `sums == sums.max()`. Other cells nearly always fail such a job: of the 96 comparisons of 150 series above, one ended with another count than xarray's.
That is within what NumPy's own last bit does to any longer sum.

**A wrong guess.** I expected that a window of a whole step, in place of "rounds to the same float32", would empty that column. It did not. It is kept because rounding moves a sum and a quantile of similar sums by half a step each.

**The tests.** `test_a_tie_that_a_computed_threshold_does_not_decide_fails_the_job` and its neighbours in `tests/api/test_types.py`.
