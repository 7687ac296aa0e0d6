# 3070: No variable of a file with staggered grids could be regridded

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of regridding, l13.

**How it showed.** `--var TEMP --regrid-weights` was refused for two latitudes, with advice that the command line cannot follow.

**Cause.** As in xarray, a variable has all coordinates that fit its dimensions, also those of the velocities.

**Fix.** For one variable, the command takes the first two fields that its `coordinates` attribute names, if they are a grid. Weights that hold their source are still compared with that. Several variables stay refused, since all would get the same weights.

**Test.** `test_a_variable_of_a_staggered_grid_is_regridded_from_its_own`.
