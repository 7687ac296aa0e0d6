# 4422: A node imports once, and forks

Subsystem: Users' functions

## The problem

Importing xclim takes 8 s of CPU. Each child paid that for each job and stage, so 32 threads paid 250 s.

## Options

| Option | Verdict |
|---|---|
| Keep children between jobs | A function can change any global of a package, and the next job would see it. Unsound. |
| **A process that only imports, and forks each child** | Chosen. With xclim and xsdba a child then starts in 0.04 s. |
| A monitor process beside each child, to wait for it | Simpler, but doubles the resident sets that Slurm adds up. The server waits for its children itself, and does not reap one while the node may still signal it. |
| Always fork | The server's memory would join the minimum of every node. It is reserved only if there is room, and otherwise a child starts by itself as before. |

A server is for one Python and one exact list of modules, which are those that unpickling imports anyway: importing more could register an accessor, and counts against the child's limit. What could still pass from job to job:

- **NumPy's global generator** is seeded at import. A fork seeds it anew.
- **An old version.** The check of versions looks at the disk, and would pass while the old code ran. The server notes every file that the imports read, and refuses to fork once one has changed. At first it noted them as they were opened, and refused at once, since numba writes a cache that it has just looked for.
- **The environment.** A function with `environment=` gets no server.
- **Threads** that an import has started would be missing, so such a server ends.

The engine of `compute` keeps its server too. It was ended after every large result, because Python looked at its memory just before it had freed that: 521 MiB, and 115 MiB half a second later.

## What is left: compiling

With 12,000 cells of 12 years, on four threads of a busy machine, in seconds of CPU:

| | Dask | Gridshift | Of that, before the job | numba, in each child | Each call, whatever its size |
|---|---|---|---|---|---|
| xclim's heat waves | 20 | 86 | 13 | 8 | 0.3 |
| xsdba's quantile delta mapping | 41 | 66 | 12 | 4 | 0.2 |

Those had 56 tiles. Tiles now grow to the block that a function asks for, as long as 16 are left, which saves calls, and on a small input also children. With 20 tiles, and blocks of 4 million elements in place of 1, the two took 38 and 41 s.
These are single runs of a development build under a load that varied, and the two changes were not measured apart.
Compiling is still paid by each child of each job. We built neither remedy. numba's cache on disk would keep the globals that one job has set, frozen in code that the next runs.
Forking from a child after its first tile would save the CPU and lengthen the job, since children compile side by side, and forks would share the offsets of the function's open files.
