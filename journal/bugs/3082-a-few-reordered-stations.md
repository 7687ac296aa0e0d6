# 3082: A mask with a few reordered stations passed

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of [3067](3067-masks-on-other-cells.md).

**How it showed.** With 10 of 50 stations in another order, and no index, `regions` put them into each other's regions.

**Cause.** A quarter of the cells may disagree, for those without coordinates.

**Fix.** In a list of points, a mask is also refused if two of the points that disagree lie at the places of others that do. Rounded or missing coordinates do not do that. Close neighbours that are swapped and also rounded still pass.

**Test.** `test_a_mask_with_a_few_stations_in_another_order_is_refused`.
