# 2378: The random programs passed while ordinary requests were wrong

Subsystem: Selections, labels and coordinates

**Found by** the review of tests that hide faults, T1 and T2.

**Cause.** Every operand had the array's labels in the array's order, no indexer had coordinates, and no array reached the size at which the planner changes its path.
Any refusal excused a program. An internal error in memory fell back to a job unseen.

**Fix.** `tests/support/fuzz/labelled.py` draws such cases. It crosses the size of a box by repeating a small array, since a setting to lower that size would be a test switch in the engine.
A refusal excuses a program only if `refusals.py` names the words of the manual that announce it. An internal error in memory warns users, and fails any test. Bounds are not drawn.

**Result.** On 0.7.0, 14 of 16 seeds now fail. After the fixes, seeds 200000 to 200119 gave about 3,000 programs. One had other values: xarray masks a Dataset's rolling `count` by the size of a window that the variable does not have.
Fifty had a refusal that was not listed yet. Most are now. Ten are not, and were left: three of dimensions without labels, two of `concat`, two of a coordinate named as a dimension, and one each of an integral over text, a Dataset in a DataTree, and memory.
The aim of 10,000 programs was not reached, for lack of time.

**The six differences of [1904](1904-ten-thousand-programs-on-the-release.md).** New steps change what a seed draws, so their expected failures are gone.

| Seed | Was |
|---|---|
| 97055 | Ours. It passed after the fixes, before the steps changed. |
| 97097 | Ours: [2376](2376-coordinate-of-a-third-operand.md). |
| 97047 | NumPy wraps 36 times 10 around in 8 bits. Such a step is no longer drawn. |
| 97200 | xarray repeats a variable for each group. The reference says so, and it is no longer drawn. |
| 97258 | The test's model gave 0 for an empty period, but only with cftime. It now gives NaN in all calendars. |
| 97298 | The test's tolerance did not grow when a value was multiplied by 86,400. |
