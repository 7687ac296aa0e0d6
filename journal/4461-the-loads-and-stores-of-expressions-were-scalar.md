# 4461: The loads and stores of expressions were scalar

Subsystem: Reductions, expressions and climate indices

**The problem.** The reduction of all pairs of members (journal 4460) was guessed to take 0.7 ns a pair, and took 4.4. In `perf`, 34% was `ValueDecoder::values` and 25% the evaluator's store, and both loops used
`vcvtss2sd` or `vcvtsd2ss` on one element at a time. They zipped `chunks_exact(size_of::<T>())` with a slice of floats, and kept a check of the length for each element. The store of the release binary was scalar too.
The wrong guess was that the cost lay in broadcasting or in the exact sums: those were 5% each.

**The choice.** Both loops now run over a slice of `Unaligned<T>`, a packed wrapper, which needs no check. Every map goes through them, and no bit changes.

| ns for each element of the formula, at `opt-level=3`, on a loaded machine | Before | After |
|---|---|---|
| `abs(a - b)` summed over 10 x 10 members | 3.8 to 5.0 | 1.2 to 2.0 |
| The same, with members as the last axes | 6.3 | 3.3 to 5.8 |
| `a * b` summed over cells | 4.0 | 0.9 |
| `corr` | 13.7 | 8.7 to 12.6 |

The kernel was compiled without the release profile's link-time optimisation, so the gain of whole jobs is still to be measured.
