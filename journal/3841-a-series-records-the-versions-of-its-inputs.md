# 3841: A NetCDF series records the versions of all its inputs

Subsystem: NetCDF results

**How it showed.** `NAME_{year}.nc` took a further year after a correction in four ways: a cluster had recorded only a sample; a copy was compared only in part; a repacked file was compared within a tolerance of 11 K; and the days before the first file of a running sum were dropped as a base period. Files of 0.7.0, and a source without the earlier dates, passed because nothing could be compared.

**Cause.** [3100](bugs/3100-a-series-knows-its-values.md) and [3521](bugs/3521-a-large-series-missed-a-correction.md) accepted a source unless they found a difference, and guessed from dates which file a day belongs to.

**Fix.** A source is refused unless it is shown to be the same. Each file records, for each stage and variable, the steps and cells that it depends on, and a sum of hashes of their chunks' versions. Where those differ later, the values are read, and must have the recorded exact hash, if there is one.

| Option | |
|---|---|
| Versions alone | It breaks the daily routine. An append rewrites the chunk that holds the end of last year, and every chunk of a growing NetCDF file. |
| Values alone | One client would read again what a cluster has read. |
| **Versions of all, and values where they are cheap or an append may need them** | Chosen. Values are hashed without a cluster, for up to 256 MiB, and for the objects that hold the last step, up to 16 GiB. |

| What a file depends on | |
|---|---|
| The days of its own period | It misses windows and running sums, once the neighbouring file has been written again or removed. |
| All that its request read | Correcting this year would outdate all 44 others of the first request. |
| **What the plan reads if only its period is selected** | Chosen. It costs a plan for each file. An output that cannot be selected counts whole. |

Base periods, masks and stored thresholds are inputs like any other, so their own two mechanisms went ([1200](1200-baseline-values-in-a-netcdf-series.md)): the checksums of intermediate tiles, and the hashes of undated arrays. Overwriting one period is still refused if it reads the very elements that have changed for another, as with a base period. A baseline of one single step is read in the same stage as the year, so there an overwrite now only warns.

The old digests were taken after the job, so a correction in between was recorded as the file's input. Versions are now listed before the job too. If they differ, the file records both states, and counts as outdated.

**Cost.** A source that was packed anew, that has lost earlier steps, or that holds each year in turn under one name now needs `series=`. So does a copy of a large input that a cluster read. A single growing file is read whole by each request, since all its versions change. The cost of planning each of many thousand daily files was not measured.

**Also.** `max - min` of unsigned integers refused a year that lacks a day. Python promotes the type only where a period is empty ([3481](bugs/3481-integers-with-an-empty-period.md)), and that step was part of the recipe. It no longer is.

**Test.** `tests/formats/test_netcdf_series_sources.py`.
