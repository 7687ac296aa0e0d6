# 3446: Two refusals that stay

Subsystem: Updates and edits

Each has a test that is expected to fail.

**Two equal corrections, of which one is paused** ([3001](3001-a-thousand-rounds-of-writers.md)). A call that is paused after its commit has left the very bytes that a killed one has. The equal call is then either a second correction or a repetition, and taking it for the wrong one applies a correction twice or drops one. It can take the first call's place only if it reads nothing but the store. Otherwise it is refused, and writes nothing. A heartbeat would stop with the pause. The test is `test_a_paused_correction_does_not_pass_for_an_interrupted_one`.

**xarray cannot save results that it has joined** (i04, [3011](3011-longer-chunks-of-coordinates.md)). It takes the chunk of `time_bounds` for the new store's, and wants each result to fill whole chunks. These were weighed, and not built:

| Chunk of the bounds | Against it |
|---|---|
| One step | A file for each step. |
| The result's length, as in 0.7.0 | The result cannot be opened during an update's last step, or after a kill then. |
| That, unless the request is an update | The same at the first update, and a result's bytes would depend on the mode. |
| The variables' chunk | As many files as they have along time, all in the coordinator's memory. |

The test is `test_xarray_saves_results_that_it_has_joined`.
