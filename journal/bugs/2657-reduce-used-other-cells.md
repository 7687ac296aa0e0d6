# 2657: `reduce` depended on its tiles if the trial did not show that

Subsystem: The Python client and the command line

**Found by** the list of known bugs, W29.

**How it showed.** A function that filled empty cells with the mean of the others, or divided by the block's size, gave numbers that changed with the chunks.

**Cause.** The trial had only random values without gaps, and always three cells.

**Fix.** The trial also compares one cell with three. The nodes check one real block in eight: half of the cells must keep their results when the others are replaced. Cutting the block was rejected, since NumPy then rounds otherwise, and a count at a tie would fail a sound job.
That is three more calls on an eighth of a large block, or 5% of the function's work, and up to 38% for small blocks. A process's first block is always checked. `per_cell=True` skips it. A dependence that shows in no checked block still passes.

**Test.** `test_a_reduction_that_uses_other_cells_only_for_its_real_input_fails`.
