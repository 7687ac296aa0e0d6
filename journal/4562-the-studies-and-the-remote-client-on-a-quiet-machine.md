# 4562: The studies and the remote client on a quiet machine

Subsystem: The Python client and the command line

Kind: measurement

An optimised build of 0770488a, on 32 quiet cores.

## Twenty-nine studies beside Dask

Each study is typed as for xarray, and runs in a fresh process, from its first line to its values in memory. The generated archives have 1 to 3 GB each, and less for the studies that call Python for each cell or are slow in a library.
The peer is xarray on Dask's threads, with flox. **It ran once,** and used few of the cores in most studies. Gridshift ran twice with its defaults, and once with `memory="6GiB"`.

| Gridshift over Dask | Defaults | Defaults | 6 GiB | Target |
|---|---|---|---|---|
| Wait, geometric mean | 0.17 | 0.16 | 0.26 | 0.5 |
| Processor time, geometric mean | 0.76 | 0.74 | 0.80 | |
| Studies above 0.8 | 4 | 4 | 7 | 0 |
| Studies that needed a job | 1 | 1 | 17 | |

These are the seven, in seconds:

| Study | Dask | Defaults | 6 GiB |
|---|---|---|---|
| Equivalent potential temperature, by MetPy | 5.4 | 7.0, 5.6 | 8.3 |
| SPI by hand, with 24 calls of `apply_ufunc` | 11.5 | 13.0, 12.5 | 15.0 |
| Solar capacity factor | 4.3 | 4.9, 4.3 | 15.0 |
| Heat waves, by xclim | 21.9 | 18.1, 20.5 | 33.0 |
| CRPS from pairs of members | 5.1 | 3.0, 2.9 | 15.1 |
| Rank histogram | 10.5 | 1.9, 1.8 | 9.8 |
| Vapour transport | 2.9 | 1.0, 0.9 | 2.9 |

So the mean is met, and the target for each study is not. Most of the gain is from using all cores. A request that does not fit `memory` runs as a job, which took up to five times as long.

**One study differed from Dask.** Marine heat waves count the days above a threshold, and 3 of 691,200 counts differed, by up to 7 days. At a smaller size one count had differed, and xarray in memory gave Gridshift's value for that cell. The likely cause is a day that lies within rounding of its threshold, and makes or breaks a spell.

## The remote client

`python -m bench.sharing.remote`, on four nodes of four threads.

| | Three runs | Target |
|---|---|---|
| A cached question at 50 ms, from `connect` to the values | 0.54, 0.53, 0.54 s, in 7 round trips | 1 s |
| A job alone | 12.05, 12.02, 11.96 s | |
| The same beside 100 clients | 12.49, 12.95, 12.64 s: 1.05 times | 1.1 |

Each client asked every 10 s, and the nodes had idle cores beside their 16 threads. On two nodes of two threads, on a loaded machine, the same clients made the job take three times as long. So the target holds only while a question's 0.1 s of processor time is small beside the cluster.
