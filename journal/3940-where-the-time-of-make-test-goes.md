# 3940: Where the time of `make test` goes

Subsystem: Tests, simulation and outside checks

`make test` took 40 minutes on 32 cores, and nothing recorded why. The aim is 25. We ran each suite of 0.8.0 once, at a load average of 80 to 190.
Wall times from there say little, so the table has processor time, which that load inflates too.

| Part | Core-minutes |
|---|---|
| Release build, with the tests' servers | 57 |
| Dependencies in the test profile | about 30 |
| The workspace and its tests | 43 |
| The planted bugs: their build, and all 48 runs | 22 and 6 |
| nextest, unoptimised | 6 |
| 5,106 Python tests on the newest xarray, and 1,842 on the oldest, both with bytecode | 120 and 156 |
| The simulation | 144 |
| The other 766 Rust tests | 14 |

That is about 600, or 19 minutes of 32 cores. The profiles of the simulation and of pytest's workers are flat. So the cores must be kept full, and waste removed.

## What changed

| Change | What it gains |
|---|---|
| Bytecode in the environments | uv compiles none, and the machine sets `PYTHONDONTWRITEBYTECODE`. Importing Gridshift, xarray and zarr took 7.1 s of processor time in each process, and takes 2.6. |
| OpenBLAS's idle threads sleep at once | That import then takes 1.5 s. One thread gains as much, but would hide a result that depends on the number of threads. |
| One graph of targets, in place of two phases | The Python tests no longer wait for the test build and Clippy, which took Cargo's lock in turn. |
| Priorities: Python, then builds, then the simulation | The simulation had competed with the longest chain on equal terms. It now fills the gaps, so each suite gets 14 workers in place of 10. |
| nextest, from lists of the built tests | Binaries no longer run one after another, or wait for the planted bugs' build. Each test has a time. |
| Tests of a minute or more start first | Only one for each worker did. In our run the last four tests, of up to 9 minutes under load, kept most workers idle. |
| Four `alone` tests at a time, on 32 cores | With three at a time all 24 passed in 136 s, at a load of 100. They had taken 4 minutes. |
| No incremental compilation and no line tables | Not measured apart. |

Only the first two were timed alone. The whole target had not been run when this was written; its summary now gives these figures in every run.

## What did not help

| Option | Result |
|---|---|
| The workspace at optimisation level 2 | 24 seeds took 7.4, 7.5 and 9.2 s, against 8.0, 9.5 and 9.6. But the libraries took 33 core-minutes to build and not about 20, and they are built twice. |
| Sharing dependencies between the release and the tests | They differ in debug assertions, which the tests should keep. |
| Freezing Python's garbage collector after collection | Our guess was wrong: the collector is not in the profile. |

## What failed under that load

- `psutil.wait_procs` raised `FileNotFoundError` from `pidfd_open`, for a process that had just been killed. The two tests that wait for killed processes now poll.
- The main job on four nodes read 1,024 chunks twice, where its test expects none. The rule for stragglers allows that.
- A long job missed one whole year in the local caches, although its files were there. We suspect that the leader's listing of versions missed its 4 s, which turns hits into misses without an event.
- The site's build passed the limit of 600 s, after 143 s of processor time on one core.

The last three are unchanged.
