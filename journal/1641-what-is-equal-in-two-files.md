# 1641: What is equal in two files

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Grids had to be equal to the bit. Real archives differ in the last bit of a latitude, in the spelling of a calendar, in NEMO's holes over land, and in ERA5's `expver`. `join/equality.rs` now says once what is equal.

| Option for numbers | |
|---|---|
| A fixed relative tolerance | It takes a fine grid far from 0 for the one beside it. |
| xarray's `join="override"` | It accepts any grid of the same shape. |
| **Two steps of single precision at the largest label, and at most 1/16 of the spacing** | Chosen. Two whole numbers are never equal by rounding: they may name stations. |

- `gregorian` and `proleptic_gregorian` are one calendar if no date lies before the reform of 1582.
- A curvilinear grid may have NaN, -1 or 0 where another file has a position. The result has the position.
- A scalar that is a date, a duration or `expver` may change from file to file, and then lies along time. A level or a member makes a dimension (journal 1642).
- A coordinate that locates no value and cannot be joined is left out with a warning.

Supersedes the equality to the bit of journal 304.
