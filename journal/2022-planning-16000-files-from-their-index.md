# 2022: Planning 16,000 files from their index, and 31 more kinds of archive

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Kind: measurement

## The problem

With an index, `plan` took 0.59 s where 0.6.0 took 0.52 ([journal 1762](1762-planning-many-files-and-three-slow-requests.md)). Samples of the processor, laid out by time, showed four phases in 540 ms:
listing and `stat` 60, loading on four threads 150, joining on one thread 250, and freeing the files 75. The join is a dozen passes that each miss the cache for every file.

## What was tried

Medians and ranges of eleven alternating runs, on four reserved cores of a very busy machine. The new builds had no link-time optimisation. They were not repeated on a quiet machine.

| Build | Seconds |
|---|---|
| 0.6.0 | 0.48 (0.39 to 0.59) |
| Before | 0.54 (0.41 to 0.66) |
| 256 locks for the shared coordinates, no search for a step where the files have all, two passes fewer, and freeing in the order of addresses | 0.47 (0.43 to 0.62) |
| The same, but freeing on another thread | 0.41 (0.34 to 0.52) |

The first three changes were timed only together, and in two other series they were still 6% slower than 0.6.0. The last one decides.

**A wrong guess.** I expected freeing in the order of addresses to halve its time. It took 95 ms, which is no less, and was removed.

Only commands and Python's engines free in the background. A job's planner runs under a limit on its memory and needs those bytes for its next step, so it frees them first, as before.

## Archives of the same kinds

Thirty-one archives were made anew for the kinds that users have reported, and compared with xarray or cfgrib. None gave a wrong value. These were refused, and now work:

- A folder of Zarr stores. Only a glob or a list of them did.
- The dates of MPAS, which are WRF's text with 45 blanks after it. Text that may hold dates is now read before it is counted, so a note of the same length does not hide them.
- `sel` by an auxiliary time such as `XTIME`, `groupby("valid_time.month")` over forecasts and steps, `ds.time_bnds`, and NCEP's `Kg/m^2/s`.

These are still refused, with their cause:

| Archive | Why |
|---|---|
| An older file of the CDS with a dimension `expver`, beside files without | Which version counts is the user's choice. The message now gives the expression. |
| A file for each hour of the day, with no sign that it holds instants | [Journal 1741](1741-files-alternate-only-if-they-hold-instants.md) |
| Latitudes that run the other way in some files; the calendar `360` | xarray refuses them too. |
| A valid range of 0.0 to 400.0 on tenths of a kelvin | It may mean stored numbers ([journal 1645](1645-packed-ranges-daymet-and-units.md)). The error names the option. |

A job still makes five `statx` calls for each input file, where it made six ([journal 1646](1646-aws-profiles-locks-and-stat.md)).
