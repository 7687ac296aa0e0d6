# 4402: The fixed costs of xclim and xsdba

Subsystem: Users' functions

## The problem

Building `apply(heat_wave_frequency)` took 29 s of CPU, where importing xclim takes 4. All figures are single runs in CPU seconds, on a loaded machine with a debug build: 20 years of days on 90 x 180 cells, 0.9 GB.

## Building

| Cost | s | What was done |
|---|---|---|
| The trial's process imports xclim | 4 | It stays. That process shows the memory, and what the session has changed. |
| numba compiles two kernels, and one again for the layout of a single cell | 8 to 12 | Interpreted in the trial: 0.8 s |
| A second process compares the packages' globals | 5 | The trial's process reports them. Another starts only if something differs. |

That leaves 8 s. We first blamed the three calls of the trial, which take 0.1 s each.

| Against compiling | Verdict |
|---|---|
| `NUMBA_OPT=0` | 5.4 s for 11. numba's cache does not note the level, so the user's own runs could get slow code. |
| `NUMBA_DISABLE_JIT` | A user's kernel then adds in float32 where numba uses float64, and the job would fail on its type. |
| A cache of compiled code for the nodes too | It freezes globals, and on a shared cluster it would pass code between users. |
| **Interpret only the kernels of xclim and xsdba** | Chosen. Scalars are returned as numba returns them, a kernel that raises is compiled, and 256 MiB stand for the compiler. Heat waves, spells, SPI, fire weather and two bias adjustments kept their types. |

`groupby(...).map` with two `apply_ufunc` calls started 24 processes and took 66 s. Equal trials that decide only the memory are now shared.

## Running

| Cells in a call | xclim's default, s | As with Dask, s |
|---|---|---|
| 256 | 0.73 | 0.35 |
| 1,024 | 2.56 | 0.84 |

We expected the checks and the indexes to dominate. They take 0.2 s a call. The rest was a loop in Python over cells and years, which xclim chooses for fewer than 9,000 cells in memory, and never with Dask. A block now gets the choice that the whole array would.
Blocks of `apply` have up to 2^23 elements, eight times the default. Twice that would reserve 800 MB for each process. The job went from 91 s of CPU to 55.

| Four threads, wall s (CPU s) | Gridshift: build, run | Dask: build, run |
|---|---|---|
| Heat waves | 9.8, 20.5 (55) | 2.8, 18.2 (22) |
| Quantile delta mapping, 0.7 GB, before the larger blocks | 8.0, 30.1 (95) | 0.9, 55.7 (57) |
| MetPy's equivalent potential temperature, one level | 5.3, 5.2 (10) | 2.4, 1.6 (4) |

## What is left

Each child compiles the kernels again, about 7 s, and the libraries are imported in the trial and once more on each node. So a job that Dask ends in a few seconds loses.
Forking the children after a first call would compile once for each node. A trial in the user's own process would save an import, but needs another way to find the memory and the lost settings.
