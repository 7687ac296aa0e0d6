# 3059: Spawned generators gave blocks the same numbers

Subsystem: Users' functions

**Found by** a lead from [2658](2658-random-state-between-blocks.md).

**How it showed.** With `rng.spawn(1)`, a `SeedSequence` or a bare bit generator in a function's globals, tiles on different processes drew the same numbers, and the result changed with the nodes.

**Cause.** Only generators were started anew for each block. The count of spawned children lies in their seed sequence.

**Fix.** Each block numbers its children from a start that follows from its place, and bare bit generators are seeded like the others. The first block keeps the first state.

**Test.** `test_generators_that_a_function_derives_give_each_block_its_own_numbers`.
