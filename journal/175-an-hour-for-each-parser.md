# 175: An hour of fuzzing for each parser

Subsystem: Tests, simulation and outside checks

Kind: measurement

## What had no target

The targets of [048](048-panics-and-fuzzing.md) and their successors covered what nodes parse, and Zarr's metadata. Nothing covered what the planner parses of NetCDF, GRIB, Kerchunk and Icechunk,
nor plans with more than one chain, expressions, groupings or addresses. Nine new targets do, and `options` now takes addresses too.

Each source target opens a whole source in memory, plans it, and writes its table of references. The seeds were written by each format's own library, since we have no writers for them.
Two things would have kept mutations from the parsers. HDF5's object headers have checksums, which the target recomputes. Icechunk's files are compressed, so the seeds are stored uncompressed, which the format allows.

## Three faults of the harness

| Sign | Cause | Now |
|---|---|---|
| 4 inputs a second, as in 048 | libFuzzer's entropic schedule searches a list for each feature, and these targets have 40,000 or more. It took 84% of the time. | `-entropic=0`, and 360 a second |
| HDF5 covered 4,300 edges, and the other formats 29,000 | bolero cuts each input off after 4 KiB. | No limit but libFuzzer's |
| One target stood still for 16 minutes, and reported nothing | The signal of libFuzzer's timeout goes to the test harness's main thread, where it is ignored. | A watchdog aborts after 20 s. |

So 048 guessed wrong that leak checks made `metadata` slow. And before this, no hang could have been reported.

## The runs

All 28 targets ran for an hour each, on one core of a VM, with AddressSanitizer: 242 million inputs.

| Target | Inputs | Edges |
|---|---|---|
| NetCDF classic | 216,000 | 31,900 |
| NetCDF-4 | 1,367,000 | 37,000 |
| GRIB headers | 896,000 | 32,100 |
| Kerchunk JSON | 1,619,000 | 41,300 |
| Kerchunk Parquet | 709,000 | 43,200 |
| Icechunk | 568,000 | 39,900 |
| Zarr metadata | 1,679,000 | 39,700 |
| Plans | 3,151,000 | 35,400 |
| Expressions and groupings | 1,425,000 | 26,200 |
| CF times | 20,715,000 | 5,800 |
| The other 18 | 845,000 to 61 million each | 190 to 20,200 |

Only Icechunk failed, with nine hangs and two stack overflows. A repository's configuration is a FlexBuffer, and serde walked through the parts that we ignore, whose lengths and offsets nothing checks.
A node's planner would have been killed by its limits, but `gridshift describe` did not end. Only the containers are visited now. All eleven inputs pass, and one is a test.

## What is not covered

- A panic in the HDF5, Parquet or Icechunk library is caught and reported as a damaged file, so it is no finding. Nor is memory bounded in these targets.
- Mutations inside HDF5's other checksummed structures, such as fractal heaps, probably end at the checksum.
- Globs, the responses of a user's Python function and HTTP requests have no target.
