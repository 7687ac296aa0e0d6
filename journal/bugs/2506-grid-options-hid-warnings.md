# 2506: `--regrid` and `--regions` hid warnings

Subsystem: Reductions, expressions and climate indices

**Found by** a reading of the documents, for the list of known bugs (W38).

**How it showed.** Nothing said that a variable or the bounds of a target grid or of masks had been left out.

**The cause.** The child process that works out the weights ignored all warnings, and its path without xarray never looked at those of the target.

**The fix.** It prints the package's own warnings as the command does. A target that has any is opened by `source`, which costs the import of xarray.

**The test** is `test_warnings_about_grids_and_masks_are_passed_on` in `tests/api/test_grid_options.py`.
