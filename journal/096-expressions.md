# 096: Expressions in float64, and comparisons in NumPy's precision

Subsystem: Reductions, expressions and climate indices

Status: superseded by [262](262-one-precision-for-each-value.md)

[Journal 262](262-one-precision-for-each-value.md) has replaced this choice of precision.

**The problem.** Values are to be computed in float64, with the same bits everywhere. But xarray computes float32 input in float32, and
a Python scalar takes the array's type. So `x == 0.1` is true in xarray for the float32 nearest to 0.1, and false in float64. Archives are
rounded to steps such as 0.01 K, so values do lie on thresholds, and a count of hot days would be plausible and wrong.

## Options

| Option | Outcome |
|---|---|
| Everything in float64 | Wrong counts, as above. |
| Round only the scalar | Right for `x > 273.15`, but not for `x - 273.15 >= 30`. |
| Round every step to NumPy's type | Equal to xarray, but it gives up the float64 that our answers promise. |
| **Round only the operands of what can jump** | Chosen: comparisons, `floor`, `//`, `%`, `sign`, casts to integers. |

These were argued, not built. `test_a_comparison_of_float32_has_xarrays_answer` has the cases. A float64 sum, product, quotient or root that is rounded to
float32 is exactly the float32 result, so one set of kernels serves both precisions. NumPy's type travels in `Encoding::decoded`.

**What the first design missed.** In `w > w.quantile(0.9, "time")`, the left side was rounded and the quantile was of unrounded values. Where the two should
be equal, the answer matched neither precision. So Python marks what is reduced on the way to a comparison (`numpy_precision`). The cost: a
reduction that is used both ways is computed twice.

**Integers.** NumPy wraps, and float64 rounds beyond 2^53. Refusing all int64 would refuse every count, so values are checked as they are computed, and the job fails.

**Stored booleans** were first typed as int8, so `~land` gave -1 and -2, which are both true. That was found by reading, and is now a test.

## The evaluator

An expression is a flat list of at most 256 nodes. A tree would let 20 lines of `x = x * x` make a million nodes, and would recurse on untrusted input.
Each instruction is a loop over 512 values. Transcendental functions are the `libm` crate's, which is pinned; they are scalar, and slow.
`hypot` is `sqrt(a*a + b*b)`, and `libm`'s only where a square could leave the range.

We assumed that its loop was vectorised. A profile showed `vsqrtsd`: a flag that the closure captured by reference prevented it. With a local flag,
its share of the samples fell from 23% to 13%.
