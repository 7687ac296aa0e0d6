# 841: Text and numbers as labels of one dimension gave a traceback

Subsystem: The Python client and the command line

**How it showed.** A random program (seed 5106) wrote a Dataset whose variables had text and numbers as labels of one dimension. `to_zarr` ended in NumPy's traceback.

**The cause.** Only the join of templates, which `compute` and `to_netcdf` make first, turned that error into a refusal.

**The fix.** Every join does. `to_zarr` makes no template, so it says this only when it opens its result, which is written by then.

**The cost.** None.

**The test.** `test_text_and_numbers_along_one_dimension_are_refused`.
