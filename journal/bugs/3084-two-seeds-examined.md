# 3084: Two seeds of the random programs, examined

Subsystem: Reductions, expressions and climate indices

**Found by** the runs of [3050](3050-the-random-programs-avoid-less.md). Both repeat with 25 programs.

**630085 is a difference in order only.** After `rolling`, xarray's Dataset lists `lon` before `time`, though its variables have `time` first, and `broadcast_like` gives the variables that order. Gridshift goes by the variables. The values and labels that were compared are equal. The reference listed this for an array that is broadcast like a Dataset, and now does for the Dataset itself.

**620047 is a bug of the engine, and stays open.** An array with chunks of 999 steps has only 5. It is concatenated with a padded part of itself, stacked, thinned and unstacked. The plan says that 42 MB suffice, but the padded half fits no node of 448 MiB, and the job fails after 40 s. Nothing wrong is written.
It passes with 4 GiB, with chunks of 5 steps, or without the stacking. So the padded part is probably sized by the overhanging chunks, which was not confirmed.

**Test.** `test_a_thinned_stack_of_padded_overhanging_chunks_fits_a_small_node` is expected to fail.
