# 1741: Files alternate only if they say that they hold instants

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**The problem.** [1642](1642-files-are-joined-along-what-they-differ-in.md) joined equally frequent files whose times alternate, unless their metadata called them means. xarray's `resample` writes no such metadata.
So monthly means stamped on the 1st and on the 15th became 24 steps a year, and a yearly sum doubled. 0.6.0 refused them.

| Option | |
|---|---|
| Refuse all, as 0.6.0 | Two downloads of ERA5, for 00 and 12 UTC, are an ordinary archive. |
| Allow steps of up to a day | Daily means at 00:00 and 12:00 stay wrong. |
| Compare the values | Means of two models differ as much as two hours do. |
| A new argument | `concat(...).sortby("time")` already says it. |
| **Refuse unless both files say so** | Chosen: by bounds, by `time: point`, or with steps of up to a day by `valid_time` or `GRIB_stepType = "instant"`. |

The second reader noticed that files of one step never overlap, and so met no check, in 0.6.0 either. Two of those with the same bounds are now refused. Bounds that only overlap are allowed, for running means.
Means that have the very metadata of a sound series are in `docs/limits.md`.
