# 2362: `map_blocks` got other blocks after `concat` or `coarsen`

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d20.

**How it showed.** Blocks reached across the parts, or were five times as long.

**Cause.** Only selections and groupings were known to change chunks.

**Fix.** `concat`, `coarsen` and `stack` of chunked arrays, and operands with different chunks, are refused until `chunk` is called again.

**Test.** `test_map_blocks_does_not_guess_chunks_that_a_step_has_changed` in `tests/api/test_labels_in_another_order.py`.
