# 2041: The first runs of `make check`

Subsystem: Tests, simulation and outside checks

Kind: measurement

**The aim** is three minutes on a quiet machine ([1160](1160-a-faster-loop-of-build-and-test.md)). The target had never been run whole. Each row is one run.

| Run | Wall time | Processor time | Outcome |
|---|---|---|---|
| After edits to most crates, on 24 cores at a load of 70 | 12 min 21 s | 37.5 min | Passed |
| Already built, on 8 cores of its own | 3 min 3 s | 9.1 min | Its Rust part stopped early, at a snapshot of messages whose version had yet to be raised |

So it missed the aim even without compiling. Two chains were too long.

| Chain | Before | Change | After |
|---|---|---|---|
| Python | 107 s, and then 65 s | The two samples run side by side. | The longer of the two |
| The unit tests of four crates, one crate after another | 67, 60, 53 and 26 s, in the first run | The fuzzers, and one test of 2,000 jobs that takes 51 s, are left to `make test`. | 12, 6, about 1 and 19 s, on 4 cores of their own |

The times before come from a busy machine. On quiet cores, the first of those crates took 57 s. The whole target was not timed again: its parts suggest about two minutes.
Compiling comes on top. After an edit to a crate that all others use, it takes over 20 minutes of processor time.
