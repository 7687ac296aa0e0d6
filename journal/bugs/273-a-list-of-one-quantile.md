# 273: `quantile([0.9])` lacked its dimension

Subsystem: Selections, labels and coordinates

**How it showed** (c11). `quantile([0.9]) - quantile([0.1, 0.9])` was broadcast, and `sel(quantile=[0.9])` ended in a `KeyError`.

**The cause.** Only Python had the dimension.

**The fix.** An aggregate has the field `quantile_dim`, with which the engine makes the axis.

**The cost.** Such a result is stored with the dimension.

**The test.** `test_a_list_of_one_quantile_is_a_dimension`.
