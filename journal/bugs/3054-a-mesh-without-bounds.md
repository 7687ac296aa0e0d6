# 3054: `regions` counted the cells of a mesh alike

Subsystem: Reductions, expressions and climate indices

**Found by** the work on [2652](2652-regions-had-two-defaults.md), which left it open.

**How it showed.** The mean of a refined mesh without bounds leaned towards its small cells.

**Cause.** Any list of points without bounds was taken for stations.

**Fix.** It is refused until it has `weights`, unless something says that it holds stations: `featureType`, a `cf_role`, labels of text, a dimension with a name such as `station` or `site`, or the request's own selection of points from a grid.
At first a global `featureType` was missed for a DataArray, and points from `interp` were refused (independent testing, m54 and m60). Those from `regrid` still are, since its target may be a mesh.
Other files of stations need `weights=1`, which gives the numbers that they had.

**Test.** `test_points_count_alike_only_if_they_are_known_to_be_no_mesh`.
