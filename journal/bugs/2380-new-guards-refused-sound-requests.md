# 2380: New guards refused sound requests

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the fixes, r05 and r07. None was released.

| Request | Cause | Fix |
|---|---|---|
| `sortby("step")` after a forecast was appended | The pin of [2360](2360-pinned-coordinates.md) covered `valid_time(time, step)`. | By default a pin covers the coordinates that lie along only its dimensions. |
| A scalar indexer beside an array of the same stations | The scalar `station` was attached in spite of the other. | It gives way. |
| Storing a sum with `scale_factor=1` | That counted as packing. | It does not. |
| A later year of `open_mfdataset` lost its bounds | Its `actual_range` looked edited, so time was assigned anew. | That attribute is ignored, and `assign_coords` keeps bounds. |

**Tests.** `test_a_coordinate_may_grow_along_a_dimension_that_was_not_read`, and cases in `tests/api/test_labels_in_another_order.py` and `test_undecoded.py`.
