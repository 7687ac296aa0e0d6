# 3941: `make check` follows the change

Subsystem: Tests, simulation and outside checks

`make check` ran every twentieth Python test, whatever had changed ([2041](2041-the-first-runs-of-make-check.md)). So it seldom ran the test that a change had broken.

| Option | |
|---|---|
| Choose by recorded coverage | Most tests run the binary in other processes, and nearly all pass through the same code. Not tried. |
| Choose the tests that past commits changed with the same file | It needs no upkeep, but nobody could say why a test ran. Not tried. |
| **A table from paths to test files, and Cargo's graph for the Rust tests** | Chosen. A changed test file runs whole, and a changed helper runs its importers. |

Tests that `tests/slow.tsv` lists are left out, unless their own file has changed. By the times of [3940](3940-where-the-time-of-make-test-goes.md), the largest row of the table then has
360 s of processor time, and 840 s of wall time under heavy load: a minute for 14 workers. A change that touches many rows takes longer. The whole target was not timed on a quiet machine.
