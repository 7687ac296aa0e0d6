# 1081: Replacing a NetCDF file loses no step, unless the user asked for that file

Subsystem: NetCDF results

Status: partly superseded by [1200](1200-baseline-values-in-a-netcdf-series.md)

**Problem.** A loop over years with `closed="right"` left one day of 365 in each file. Writing December erased January to November. The same command on a source that had lost
months replaced the old result without `--overwrite`. Nothing compared the old file with the new one, and `to_netcdf` overwrote by default, even files that the user had never named.

**Options.**

| | |
|---|---|
| Merge the old steps into the new file | With `closed="right"` or seasons, both requests hold a part of one step, and neither is right. |
| Record the source's version, and refuse if it has changed | A growing archive would need `--overwrite` every month, which also permits the loss. |
| `--overwrite` of a pattern replaces every file that it touches | People put it in loops by habit, and a water year then destroys nine months of the year before. |
| Compare the files | Chosen. |

**The rule.**

- Without an overwrite, the new file must have all the old one's steps, with the same values. Steps are compared before the job, and values after it. Labels alone were not enough:
  a sum by water years gives two requests the same label for different months.
- An overwrite of a file that is named in full replaces it. That stays `to_netcdf`'s default, as in xarray.
- An overwrite of a pattern replaces the steps that the new result covers, by label or by bounds, and whatever the very same request wrote. It must be asked for.

All checks are repeated after the job. A new name is then taken by `link`, which fails if a file has appeared. An old file is replaced only if its inode, size and time are those that were checked;
the moment between that `stat` and the `rename` remains. Buckets take no NetCDF result.

**Cost.** A rerun without an overwrite reads both files once, and a refusal for other values comes only after the job. The staged result is kept, so the overwrite computes nothing again.

**Locks.** Without `flock` the command blamed a missing Python package. Doing without the lock was rejected: two commands share one staging folder, and one could copy the other's result. The refusal now names the cause.
