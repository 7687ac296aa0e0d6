# 236: A function that catches every exception hid a `MemoryError`

Subsystem: Users' functions

**How it showed.** A Theil-Sen slope in `try: ... except Exception: return nan` was NaN in every cell, with status 0 (d20).

**Cause.** The trial read its memory after the call, so the default limit was below what one cell needs. And `MemoryError` is an `Exception`.

**Fix.** The trial reports its peak. That alone is not enough, since a block is larger than the sample. So the child also notices a `MemoryError` that the function catches: through
`sys.monitoring`, and before Python 3.12 through NumPy's exception class. It then drops the result, and halves the block as if the exception had escaped.

**Cost.** Default limits are higher for functions with large temporary arrays. A function with a sound fallback for a lack of memory now fails if one cell needs that fallback.
For Python 3.11, see also journal 621.

**Test.** `tests/functions/test_children.py`: `test_the_default_memory_is_enough_for_what_the_trial_did` and `test_a_function_that_catches_a_lack_of_memory_gets_smaller_blocks`.
