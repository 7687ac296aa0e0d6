# 018: The baseline version, 8029ac9, and its times

Subsystem: The shuffle, and its speed

Kind: measurement

Later versions are measured against **8029ac9**, "Baseline: the main job runs from start to finish". The commit just
before it, d67e00f, was the first that could run the job.

`bench/one_machine.py` of 6f915e1 drove the baseline's binary, less the `--cache` option that it does not have: 12.6 GB
in memory, new for each round, on 16 virtual cores of an otherwise idle AMD EPYC guest. Every answer was checked.

| Job | Nodes | Seconds | CPU s | GB of memory | Dask P2P, one run |
|---|---|---|---|---|---|
| 90th percentile | 1 | 1.49, 1.62, 1.80 | 18-23 | 2.5 | 10.87 s, 153 CPU s, 11.1 GB |
| | 4 | 1.83, 1.91, 1.99 | 25-27 | 4.0 | |
| median | 1 | 2.80, 2.90, 3.26 | 31-37 | 7.9 | 11.29 s, 160 CPU s, 12.0 GB |
| | 4 | 3.53, 3.99, 4.36 | 48-62 | 11.3 | |
| rechunk, zstd:1 | 1 | 7.50, 4.25, 4.73 | 54-105 | 19.2 | 11.00 s, 151 CPU s, 11.0 GB |
| | 4 | 6.19, 5.03, 5.48 | 71-87 | 22.8 | |

Only reading the input (`read-only`) took 0.71, 0.46 and 0.39 s.

The first rechunk on a new guest took over 7 s on both occasions that we saw one, probably because its host had yet to
back the pages. The comparison in [019](019-one-machine.md), which measures the baseline again, touched 80 GB beforehand.
