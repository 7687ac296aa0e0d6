# 2501: Steps lost the bounds of cells, and `regrid` then guessed them

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of the Python API: d12 and h10.

**How it showed.** After `concat`, `assign_coords` or `mask * x`, a conservative `regrid` of uneven cells was off by kelvins. `concat` also lost `time_bnds`.
The same held after `reindex`, `pad`, `unstack`, `coarsen` and an earlier `regrid`.

**The causes.** Python sends new labels as a literal, which had no way to hold bounds. And a map took each index from its first operand, with or without bounds.

| Option | |
|---|---|
| `regrid` looks up lost bounds in the sources of its graph | A stored result would still lack them. An unrelated source, such as that of a climate index, could lend its cells. |
| Refuse to regrid after such steps | Most model output has bounds, and these steps are ordinary. |
| **Labels are sent with their bounds** | Chosen |

**The fix.** A literal's coordinate names its bounds as a file's does, so no record changes. `api/cell_bounds.py` finds them by label, by position or by concatenation. A map prefers an index that has bounds.
`concat` refuses parts with equal labels and other cells.

It costs two more numbers for each label in such a request, and one more call of the planner in `coarsen`. These results now store their bounds.

**The tests** are in `tests/api/test_cell_bounds.py`, which holds each step to exactly computed overlaps.
