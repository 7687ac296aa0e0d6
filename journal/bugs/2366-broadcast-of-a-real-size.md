# 2366: A broadcast of a real size panicked

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d23.

**How it showed.** `broadcast_like` and `expand_dims` failed from 5 repeats at a quarter of a degree.

**Cause.** A box spanned all of an axis that no input has. Above two million elements the planner chose a join, whose grid had one element there.

**Fix.** Boxes are cut along such an axis, and a join covers all of it. Smaller plans are as before.

The planner's other paths that depend on size are joins of maps with series, cut boxes, held climatologies, folds, regrouped inputs, boxes of concatenations and of weights, several commits, and shards. 32 requests at 12 x 721 x 1440, from maps and from series, equalled xarray's in memory and as jobs. It was not recorded which path each took. Paths that need over 1 GiB were not run.

**Test.** `tests/api/test_real_sizes.py`.
