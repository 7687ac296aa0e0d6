# 3068: Stations as a target lost their names, or were refused

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of regridding, l11.

**How it showed.** The result had no `name`. A table with the columns `latitude` and `longitude` was said to have none.

**Cause.** Only indexes, latitudes and longitudes were taken from the target. The command looked among its variables only if one was called `lat`.

**Fix.** A list of points gives all its coordinates, but for those whose names the array has. At first a station's `height` replaced the array's (independent testing, m53). The variables are searched whenever the coordinates have no grid.

**Test.** `test_stations_keep_their_names`.
