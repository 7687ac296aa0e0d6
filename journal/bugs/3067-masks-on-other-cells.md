# 3067: Masks were matched by position, against their own latitudes

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of regridding, l10.

**How it showed.** On a projected grid, a mask whose rows ran the other way gave the north the south's mean. A mask without coordinates did the same to east and west after `--sel lon=180..,..179`.

**Cause.** Only indexes were compared, and otherwise lengths.

**Fix.** Where both have latitudes and longitudes, three cells in four must agree to a quarter of a cell, which leaves room for rounding and for cells without coordinates. The command refuses a mask without labels along a dimension that a list has reordered. At first it refused its own default areas too (independent testing, m59). In Python such a mask goes by position, as in xarray.

**Tests.** `test_masks_are_compared_by_their_latitudes_if_those_are_no_index` and `test_masks_without_labels_do_not_follow_reordered_cells`.
