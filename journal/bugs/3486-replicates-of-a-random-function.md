# 3486: All replicates of a random function were the same

Subsystem: Users' functions

**Found by** independent testing of the Python API, q01.

**How it showed.** The spread of `concat([t.reduce(resampled_mean, "time") for _ in range(20)], "sample")` was exactly 0. With a `Generator` among the function's globals, so was that of a loop of `compute` calls.

**Causes.** Equal operators of a plan were merged, also those of functions. And the nodes drew from a copy of the generator, so each call sent the same state.

**Fix.**

- Each call of `reduce`, `apply_ufunc` or `map_blocks` is an operator of its own. No trial can show that a function is not random, so this holds for all. Calling a deterministic function twice on the same input now costs twice. Using one call's result twice does not.
- Once a call is written, each generator that it has sent is seeded from itself, so a seed still gives the same series. A single draw would not do: the first block starts from the sent state, and would get nearly the same numbers.
- That is done only if the trial shows a draw. A fitted model may merely hold a generator, and its fingerprint must not change (s54). But a function may also draw only for values that the trial lacks (s51). So otherwise the caller's generator stays as it is, and the nodes seed their copy from it and the number of earlier calls that had it in this state.
- A generator anywhere inside an argument is shared with the argument's copy, so cells and calls differ (s58). `merge` still takes equal calls for one variable (s60).

A function that seeds itself, or whose `setup` does, draws the same in each call, as the manual says.

**Tests.** `tests/functions/test_replicates.py`.
