# 1160: A faster loop of building and testing

Subsystem: Tests, simulation and outside checks

**Problem.** The only profile had LTO, so any Rust edit cost a minute or more before a Python test. Eleven binaries of simulation tests each linked the engine.
Outside CI the property tests drew new cases, so `make test` could fail from a fresh clone.

| Option for a quick build | |
|---|---|
| A third profile, optimised and without LTO | Every crate and dependency is compiled once more, beside the tests' copy. |
| **Cargo's `dev` profile, which the Rust tests already use** | Chosen. Built with `--workspace`, the binary has the same features as the tests, so all crates are shared. With `-p gridshift`, tokio differs, and so everything does. |

All 3,072 Python tests of `api`, `formats` and `results` passed on that binary.

**One binary made the simulation slow at first.** Its tests ran on 8 to 11 of 32 cores, with 40% of the machine idle. We suspected the allocation counter, which one test makes the global allocator.
The stacks showed 24 of 32 threads in `malloc_trim`. Each simulated node trimmed the heap that all of them share, which had grown to 2 GB, and that locks every arena.
Now only a process that is one node trims.

**Seeds.** proptest's seed is in `.cargo/config.toml`, and Hypothesis is always derandomised. `make search` draws new cases.
