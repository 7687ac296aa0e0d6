# 2504: Given weights silently left out cells that had values

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing: h01.

**How it showed.** With the weights of `cdo gencon`, a field at 500 hPa got the holes that mountains make at 1000 hPa.

**The cause.** CDO leaves the first field's missing cells out of the weights, notes them in `src_grid_imask`, and makes new weights for a field with another mask. Nothing read that mask, or ESMF's `mask_a`.

**The fix.** Only the values can tell, since ocean weights rightly mask the land. So the reader checks that each masked cell is missing (`checked_mask`), and otherwise the job fails and says how to make weights for any mask.
Masked cells far from the target are not checked. We cannot make new weights as CDO does, since the file has no corners of cells.

It costs a read of the mask beside the array, and of masked rows at the grid's edge.

**The tests** are those of masks in `tests/api/test_given_weights.py`.
