# 2503: Given weights were applied to other cells than their own

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing (d15), an outside review, and the list of known bugs (W8, X4 and X12).

**How it showed.** CDO's weights scrambled a transposed array without latitudes. xESMF's gave a mirrored field for flipped latitudes, and those for 8,192 cells were accepted for 16,020.

**The cause.** Only the number of cells was compared, and xESMF's file does not even state that.

**The fix** uses what is known, best first:

- A rotated pole gives true latitudes, which are compared with the file's. A transposed grid is read in the order that fits.
- Without latitudes, rows and columns are told apart by `src_grid_dims`, by CF's axes, or by their stored order. Cells that a step has rearranged are refused.
- Weights without a grid should link nearby cells. A sample of links is measured with each grid flipped, transposed and rolled by half, and a clearly shorter order is a refusal. If the weights' size is unconfirmed, their links must also be short.

Asking for the source grid would have broken every such program, and users would pass the array itself. Demanding short links of all weights would refuse matrices that are no regridding.
The check takes some tens of milliseconds. It cannot tell two grids of one size and order apart.

A target from 25 to 375 degrees no longer becomes -335 to 15. CDO stores -9 as 351, so a target that lies wholly west of Greenwich gets its own labels only if it is passed too.

**The tests** are in `tests/api/test_given_weights.py`.
