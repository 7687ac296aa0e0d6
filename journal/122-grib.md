# 122: GRIB: our own unpacking, and where cfgrib is not followed

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

## The problem

A node must unpack a user's message into a buffer that it has reserved, never panic, and give ecCodes' values to the bit.

## Options

| Option | |
|---|---|
| ecCodes | A large C library with its own definition files, which would run on users' bytes in the node. |
| `gribberish` | In our survey, its wheel 0.30.3 gave 6,291,360 values for a reduced grid of 13,280 with no error, and panicked on another sample. |
| `grib-reader` | Not tried. It opens whole files, and we need one field from a byte range, in memory that is known beforehand. |
| **Our own unpacking, with libaec for CCSDS** | Chosen. It is about 400 lines, and allocates nothing but libaec's state. `grib-aec` builds libaec with `cc` alone. |

Equal bits need ecCodes' order of operations: `(X * 2^E + R) * 10^-D` in double precision, with the powers made by repeated multiplication, and a constant field
without its decimal scale. The result is rounded to `float32`, as cfgrib does.

## Names

ecCodes' names come from thousands of rules on the level, the time range and the centre. A general rule of ours would be wrong wherever ecCodes has a more special one.
So a parameter is named only in combinations that a test compares with ecCodes, and any other is named by its numbers. One combination that we expected to be
general was not: 0.1.8, accumulated, is `tp` for one of the two centres that we tried, and unknown for the other. It has no name here.

## Where cfgrib is not followed

The tests found the first two. The third is from reading ecCodes' `level` of 420 Pa, which is 4.

- For a grid that runs west, cfgrib sorts the longitudes and not the values, so the map is mirrored. We agree with ecCodes' `longitudes`.
- GRIB 1 states a step in thousandths of a degree. cfgrib adds up the rounded step, and gives 1, 0.333, -0.334, -1. We space the latitudes evenly.
- ecCodes rounds a pressure to whole hectopascals, so two levels can get one label.

ecCodes also searches for the next `GRIB` after damage. That would turn a damaged message into a gap that nobody notices, so only zeros may lie between messages.

## What it costs

`bench/speed/grib.py` at b7de593d, on 16 cores of a quiet machine: the main job on two years at 300 x 600 (12.6 GB decoded), from 24 monthly files of 16 bits in memory.
Our times include starting the node and indexing. Dask's include neither its start nor the making of cfgrib's index files. Its results were equal to ours.

| Packing | Gridshift, median of 5 | cfgrib with Dask, 2 runs | Ratio |
|---|---|---|---|
| Simple | 1.54 s (1.49 to 2.33), 18 s of CPU | 15.4 and 20.6 s, 249 s of CPU | 12 |
| CCSDS | 3.65 s (3.41 to 3.69), 50 s of CPU | 17.3 and 19.0 s, 252 s of CPU | 5 |

The packings differ only in decoding, so libaec takes about two thirds of our CPU time with CCSDS. CDO had not finished when that run reached its time limit.
So it was timed once at 75 x 150, on two cores of a loaded machine, where only CPU time means anything: 72 s, against 3.0 s for our debug build and 36 s for Dask.
It is approximate, and was off by up to 0.09 K.

The codec was fuzzed for four minutes (430,000 inputs), with libaec under AddressSanitizer. Nothing was found.
