# 2651: Weights for a grid of the same shape elsewhere were applied

Subsystem: The Python client and the command line

**Found by** the list of known bugs, W8.

**How it showed.** xESMF's weights for one region gave a plausible field for another, and for cells that lay half a step aside.

**Cause.** Links were only compared with those of a flipped, transposed or rolled grid.

**Fix.** They are refused if four new cells in five are taken from old cells that all lie to one side. For xESMF's files and regridders the centroids count too. Cells at the source's edge are left out. It takes about 6 ms.
Of 490 sound sets of weights from xESMF 0.9.2 (five methods, eight grids, with and without masks), this check refused none. It refused 328 once the source was moved by three cells, and 37 for half a cell. Sound weights have offsets too, so a shift that is small beside a new cell still passes. X4 was fixed by [2503](2503-weights-met-other-cells.md).

**Test.** `test_weights_without_a_grid_are_refused_for_as_many_cells_elsewhere`.
