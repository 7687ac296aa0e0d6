# 081: Mutation tests of the simulation, and a deadlock that no test caught

Subsystem: Tests, simulation and outside checks

Status: partly superseded by [177](177-planted-bugs-in-every-run.md)

## The problem

`crates/sim/mutants.py` had seven mutants, all in the old core. Its seeds drew no branches, contained results or local caches. It built the
engine once for each mutant and ran all 1,200 seeds on it, so it had never been run in full. And the fix for the deadlock of seed 7159
([068](068-shared-scans.md)) could be taken out without any test failing.

## One build for all mutants

| Option | Builds | |
|---|---|---|
| A copy and a build for each mutant, as before | 16 | A mutant in `reduce` or `storage` rebuilds nearly every crate. |
| The same in one incremental target folder | 16 smaller ones | Not built: it still relinks and recompiles all dependents. |
| **All mutants in one copy, each behind an environment variable** | 1 | *Mutation switching*, as in Stryker. An edit must be an expression. |

The copy gets another version number, so Cargo shares the dependencies with the usual build and keeps the engine's crates apart.
Each mutant names the tests of `make test` that should catch it. They are stopped at the first broken promise. Only a broken promise counts,
and no other failed assertion.

`make mutants` takes about three minutes on a busy machine, of which the build is half. Most of the 16 are caught within seconds. Two needed work:

- Rows that were copied to the wrong place left cells unwritten. The engine noticed, and computed the result afresh, so no promise broke. That mutant now misplaces the rows that are read.
- A skipped checksum was caught by one seed, and by none after an unrelated change: nearly always another file was damaged too, and the result was rejected for that.
  `a_flipped_bit_in_a_small_result_is_found` has two files and 200 seeds.

## The deadlock

A search over 96 combinations of nodes, memory, scratch, tiles and jobs, with the fix taken out, soon found a scenario that hangs. One node has
no spare memory and no scratch. A long rechunk runs, and a copy of one large tile arrives, which needs more than the rechunk can give back.
It is now `a_long_job_goes_on_if_it_cannot_free_enough_memory_for_a_copy`, and the mutant `yields-for-ever` shows that it hangs without the fix.

**Wrong guess:** that it takes two rechunks, as in the seed. One is enough. The copy must be large, though: with small tiles nothing was ever preempted.
