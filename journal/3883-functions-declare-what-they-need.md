# 3883: `per_cell=True` and `setup=` replace the tests that guessed them

Subsystem: Users' functions

Supersedes 2657, and the comparison in [1101](1101-settings-and-environment-of-a-function.md).

## Other cells

`reduce` cut the other dimensions, and tested on samples whether the function minded. A function that replaces one outlier by the mean of all cells passed every sample, and gave the mean of its block.

No sample can settle this. So `reduce` now does what `apply_ufunc` does: it gives whole arrays, which is xarray's answer, and refuses above 2^24 elements unless the function is declared `per_cell=True`. Five functions that were refused for mixing cells now give xarray's values.

NumPy's reductions are recognised by identity, also inside a `partial` and as `ufunc.reduce`. One with an array among its keywords, such as `where=`, counts as the user's own, since that array may have a value for each cell. SciPy's are not listed: some mix cells, and the list would never be complete.

## Settings

A fork of the session was compared with a new process, in the globals of less common packages, on four random blocks, and on real input that a small job read. It took up to 18 processes, and missed state in closures and compiled code.

Now a function that names such a package is refused until it has `setup=`, which may be None.

The plan was to delete the whole comparison. That would have made two cases wrong that 0.8.0 refused, so each kept a small replacement:

| Case | Replacement |
|---|---|
| An edit of a common package, such as `scipy.constants.g = 3`. No `setup=` is asked for there. | The public places of those packages are read in the session itself, and in one new process before and after `setup`. There is no fork and no call of the function. A difference must hold under three hash seeds. |
| A less common package reads a variable of the environment as it is imported. | The watch on `os.environ` begins before the function is unpickled, and counts that package's own imports. |
