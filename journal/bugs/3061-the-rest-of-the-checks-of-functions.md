# 3061: `reduce` missed a function that fills a rare gap from other cells

Subsystem: Users' functions

**Found by** the list of known bugs, W29. [2657](2657-reduce-used-other-cells.md) left it open.

**How it showed.** A function that gives an empty cell the mean of the others passed, if no checked part of a block had such a cell. Its result changed with the tiles.

**Cause.** The nodes checked the first eighth of every eighth block, whatever it held.

**Fix.** Blocks without gaps, with gaps, and with an empty cell are counted apart, so each process checks the first of each kind. The checked part has the cell with the most gaps. That costs a pass over each block.

**Test.** `test_a_reduction_that_uses_other_cells_only_for_one_of_its_own_fails`.

**What stays open,** each with an expected failure:

| Row | Case | Why |
|---|---|---|
| W29 | The function uses other cells only for a rare value. | Only a call for each cell would exclude that, which `apply_ufunc(vectorize=True)` offers. |
| W13 | A file that only real values make the function read has changed under one `version=`. | The fingerprint decides what is computed, so it is needed before any node runs. Failing the job at such a file would refuse every sound function that reads a file for each block. Counting the files beside those that the trial reads would forbid a resume whenever a log or a result lies there. |
| W14 | A setting lies in compiled code, or looks like a cache, and changes no compared block. | See [1203](../1203-what-the-bytes-cannot-tell.md). |

The rest of z03 is no bug. A scalar coordinate that `map_blocks` finds equal on four trial blocks, and that differs on a real one, has no one value. The job fails and names it, and now says to return it as a variable.
