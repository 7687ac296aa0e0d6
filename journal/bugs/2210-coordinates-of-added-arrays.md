# 2210: An update gave an added array the coordinates of other stations

Subsystem: Updates and edits

**Found by** independent testing of stored results, c06.

**How it showed.** Maxima were added to a repository of means at points. An update reordered the points, and kept the maxima.

**Cause.** Only the indexes of a kept array were compared.

**Fix.** Every coordinate and grid mapping whose dimensions the array has must keep its values.

**Test.** `test_an_added_array_keeps_all_its_coordinates`.
