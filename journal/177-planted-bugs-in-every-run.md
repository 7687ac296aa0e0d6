# 177: Running the mutation tests in every `make test`

Subsystem: Tests, simulation and outside checks

`make test` only checked that each planted bug still applied ([081](081-planted-bugs-and-a-deadlock.md)). It took 20 of its 25 minutes from empty caches, so there was little room for more.

## The cost

All 21 bugs took 14 core-minutes on a busy machine, of which the one build took about nine. One bug, `no-seal`, took a minute: only seed 820 of the first 400 or so that were tried caught it.
Any change to the engine's timing draws those seeds again, so now and then none would.

| Option | |
|---|---|
| Record a catching seed for each bug, and fall back on the sweep | The seeds go stale with each change, and the sweep may still miss. |
| **Give the rare bug a scenario of its own, and name exact tests for the slow ones** | Chosen. `no-seal` is now caught within a second. |

Our first scenario for it rewrote a chunk, and the bug survived: the check of versions at the end caught the change. The chunk must be restored too.

The bugs run beside the other tests, a few at a time, at `nice 5`. At `nice 19` the build stood still on a busy machine.

## The time

`make test` installed each tool in turn, then ran Clippy, and only then began to compile. All of that now runs side by side, and the tests follow. No test was changed for speed.
