# 2664: `map_blocks` left out the coordinates that its function adds

Subsystem: The Python client and the command line

**Found by** the list of known bugs, W37.

**How it showed.** They were missing, with a warning.

**Cause.** Only the input's were carried.

**Fix.** The template's are assigned, and each block must return the same. Without a template only a scalar is known. Variables of text, the other half of that row, stay open: the engine holds only numbers.
At first the scalar of an empty block was trusted, so a count of steps or a timestamp failed the job (independent testing, z03). It must now be the same for three small blocks, and hold no time of day. Otherwise it is left out with the warning. That costs three more calls, for a function that adds a scalar. One that varies only on real blocks still fails the job, by name.

**Test.** `test_map_blocks_keeps_a_coordinate_that_its_function_adds`. Also `test_map_blocks_does_not_guess_a_coordinate_from_an_empty_block`.
