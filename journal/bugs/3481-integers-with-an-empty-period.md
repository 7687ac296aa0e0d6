# 3481: The extremes of integers overflowed though a period was empty

Subsystem: Reductions, expressions and climate indices

**Found by** the random programs, seed 630035.

**How it showed.** `x.resample(time="D").min().diff("time")` of unsigned integers failed the job if a day was missing. So did a large product of any narrow integers. xarray has floats there.

**Cause.** [667](667-booleans-with-an-empty-period.md) promoted only booleans and bytes, and not for a product.

**Fix.** Unsigned integers and bytes are promoted, to the type of xarray's padding: float32 up to 16 bits, and otherwise float64. Such a result was stored as int64 with a mask, and now as floats.
Arithmetic on their grouped extremes reads the source's metadata when it is written. Promoting int16 and int32 too made it do so for ordinary data, which `test_arrays_of_one_lineage_are_aligned_without_the_engine` forbids. Those overflow only by a large factor, with the usual error, and the reference lists that.

**Test.** `test_extremes_of_integers_are_floats_if_a_period_is_empty`.
