# 2658: Each process drew the same random numbers

Subsystem: The Python client and the command line

**Found by** the list of known bugs, W29.

**How it showed.** With a seeded generator, tiles on different processes got the same numbers, and the result changed with the nodes.

**Cause.** Each process began with the pickled state, and went on from block to block.

**Fix.** Before each call every generator is seeded from its first state and the block's place. The first block keeps the first state, so a function that gets the whole array draws what it would in xarray.

**Test.** `test_a_seeded_generator_gives_each_block_its_own_numbers_on_any_nodes`.
