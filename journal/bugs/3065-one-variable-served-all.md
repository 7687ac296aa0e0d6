# 3065: The largest variable's steps were applied to all

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of regridding, l05, l06 and l08. 0.7.0 had all three.

**How it showed.** `--regions` gave every variable the largest one's `cell_methods`. `--regrid-weights` regridded nothing if that variable had no grid. `--regrid` put a variable of a second grid under the target's labels, unmoved.

**Cause.** The command works out the steps for one array, and the plan applies them to all. It assumed that the others lie on the same grid or on none.

**Fix.** It takes the largest array to which the weights apply, and refuses a source without one. It refuses another array that the weights pass over, and that has a dimension of the result. At first `--regrid` and `--regions` still refused a larger array without latitudes (independent testing, m63). `cell_methods` are set only for a single array.

**Tests.** `test_no_variable_gets_the_cell_methods_of_another` and the two after it.
