# 2664: `map_blocks` left out the coordinates that its function adds

**Found by** the list of known bugs, W37.

**How it showed.** They were missing, with a warning.

**Cause.** Only the input's were carried.

**Fix.** The template's are assigned, and each block must return the same. Without a template only a scalar is known. Variables of text, the other half of that row, stay open: the engine holds only numbers.

**Test.** `test_map_blocks_keeps_a_coordinate_that_its_function_adds`.
