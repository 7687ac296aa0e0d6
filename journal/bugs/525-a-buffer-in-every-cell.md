# 525: With `vectorize`, every cell got the last cell's value

Subsystem: Users' functions

**How it showed.** A function that returns the same 0-d array each time, with a new value in it, gave one value for a whole block. One that returns `None` for some cells failed. No release had either fault.

**Cause.** The array of objects from [235](235-the-type-of-a-vectorized-block.md) refers to each result, and does not convert it.

**Fix.** A 0-d array becomes a scalar at once, and `None` becomes NaN.

**Cost.** None.

**Test.** `test_a_vectorized_function_may_return_none_or_an_array_that_it_uses_again`.

**A bug of the fix.** With `output_dtypes=[bool]`, that NaN became True. There `None` stays, and is False as in xarray (`test_none_is_false_where_a_vectorized_function_gives_booleans`).
