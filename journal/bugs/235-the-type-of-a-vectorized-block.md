# 235: With `vectorize`, a block took the type of its first cell

Subsystem: Users' functions

Status: partly superseded by [525](525-a-buffer-in-every-cell.md)

**How it showed.** With `vectorize=True` and `return 0` over sea, 0.72 was stored as 0.0 in 9 of 20 cells (d01).

**Cause.** `numpy.vectorize` takes the type of its first result, and is called once for each block.

**Fix.** Results are collected as objects, and get a type that holds those of all cells. The usual check then fails the job if the stored type would round one.

**Cost.** About a microsecond for each cell, and a Python object for each value of a block's results.

**Test.** `tests/api/test_user_functions.py`: `test_a_vectorized_function_may_return_an_integer_for_some_cells`.
