# 2500: The shortcut for weights along regions skipped the checks of operands

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of the Python API: p01, p05 and p06.

**How it showed.** With masks along a dimension of regions, `x.weighted(masks).mean()` matched stacked cells by position and gave the other hemisphere. It also dropped a grid mapping, and could overwrite the store that held the masks.

**The cause.** The unreleased shortcut of [2023](../2023-weights-along-regions.md) returned before the weights became an operand, and so before every check that operands get.

**The fix.** The shortcut is gone. Repeating each check in it would have left two paths to keep equal. `regions` itself refuses stacked masks whose cells are in another order.
The cost is 0.7.0's: that spelling can read the array once for each region, and `regions` reads it once.

**The tests** are the last two in `tests/api/test_regions.py`.
