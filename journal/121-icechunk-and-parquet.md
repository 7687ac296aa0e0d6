# 121: Reading Icechunk and Parquet without their full libraries

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

## The problem

Icechunk's library opens stores by itself, with its own credentials, caches and clients for virtual chunks. Those requests would bypass our access policy,
our rule on redirects and the simulation. The whole of CI, with a cold build, must also stay under 25 minutes.

## Options

| Option | |
|---|---|
| `icechunk` with `zarrs_icechunk` | Not built. With a GRIB crate and two codecs it resolves to 89 more packages, and it would fetch virtual chunks behind the policy's back. |
| Our own FlatBuffers reader | Not built. It would have to follow the format by hand. |
| **`icechunk-format`** | Chosen. It parses and verifies the files, and does no I/O. We fetch them through our own stores. |
| `parquet` with Arrow | Not built. The four columns of Kerchunk's files need no Arrow. |
| **`parquet` with only zstd and Snappy** | Chosen. |

With `grib-aec`, the two add 51 packages to the lock file. A cold release build of the whole binary took 158 s on 32 cores (b7de593d).
Neither crate is used by a node. Both run in the planner's subprocess, where a panic is caught and names the file.

## A store in Python

An Icechunk session has no public way to say where its repository lies. Its pickled state does, so we search that for a few field names. This may break with a
release of Icechunk, but cannot give a wrong answer: the address ends in the snapshot's random id, which no other repository has. A `Repository` shows its storage, and needs no such search.
Credentials are not taken from either, since a running cluster could not be given them.
