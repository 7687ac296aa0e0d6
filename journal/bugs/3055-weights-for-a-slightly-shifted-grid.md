# 3055: Weights for a slightly shifted grid

Subsystem: Reductions, expressions and climate indices

**Found by** the list of known bugs, W8. [2651](2651-weights-for-a-shifted-grid.md) left this part open.

**What can be told is now checked.** A `Regridder` of xESMF knows its target and its method, though not its source. The target must now be the same to 0.002 degrees. Bilinear weights must be centred to a hundredth of a cell, beyond what the sphere's curvature explains, where all weights had a fifth.
Of 136 bilinear regridders of xESMF 0.9.2 (8 sources, 14 targets, some with extrapolation), the new checks refused none. They refused 20 once the source was moved by a tenth of a cell. On coarse grids the curvature allows more than that.

**The rest cannot be fixed.** A file of xESMF, or a matrix, holds neither grid nor method. With xESMF 0.9.2, a source and the same source a quarter of a cell further east gave files that are equal byte for byte: by `nearest_s2d`, and by `conservative` with the same bounds.
Each file is right for both arrays, so no check can refuse weights for being off centre by that much. Asking for the source grid was rejected in [2503](2503-weights-met-other-cells.md): users would pass the array itself. The files of CDO and ESMF hold both grids, and are checked exactly.

**Tests.** `test_a_regridder_is_refused_for_grids_that_are_shifted_slightly` and `test_weights_without_a_grid_do_not_tell_a_slight_shift`.
