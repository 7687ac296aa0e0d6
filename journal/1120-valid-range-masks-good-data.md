# 1120: `valid_range`: values outside it fail a job unless the user chooses

Subsystem: Zarr, codecs and CF conventions

Status: partly superseded by [1202](1202-valid-range-in-floats-and-in-copies.md)

**How it showed.** A file that xarray had converted from kelvin to Celsius read as all NaN, with status 0. So did floats that xarray had unpacked,
which kept the range of the packed integers. A range that was only partly outdated gave a maximum that was 3 K too low.

**Cause.** Journal [071](071-conventions-before-peers.md) followed CF and netCDF4, which mask by `valid_range`, `valid_min` and `valid_max`. xarray ignores them, and keeps
them through arithmetic and unpacking. The attribute alone does not tell a true range from an outdated one.

**Options.** None was timed: data without a range takes the same code as before.

| | Why not |
|---|---|
| Always ignore, as xarray does | Satellite products flag cloud and land with numbers outside the range, and have no other mask for them. |
| Refuse every variable with a range | Most ranges hold all values, and then all readers agree. |
| Guess from the share of masked values | A partly outdated range masks as little as a true one. |
| Check in the reductions' kernels | They cannot fail, there are many, and the error could not name the chunk. |
| Check whole chunks in each format's reader | A contiguous NetCDF variable is one chunk, so a value outside the selection would fail the job. |

**Choice.** The scan has `valid_range`: `error`, `apply` or `ignore`. The catalog resolves it into the variable's `Encoding`: a mask, a check or nothing.
The planner needs no rule for it, and since the encoding is part of every cache key, of the precomputed statistics and of the request's hash,
one way never serves another. A variable without a range has one encoding in all three ways, so its results are shared.
`RangeCheck` wraps a task's source only if there is a check, and compares the selected elements right after they are decoded.
A variable that is only copied is resolved as `ignore`, and keeps its attributes. An xarray object is scanned with `ignore`.

NetCDF files that are packed differently, or in single precision, are unpacked by the reader. Each is checked against its own range.
A rechunk of them used to apply the range and drop it. It now keeps the values, and states the widest of the ranges in unpacked numbers,
since a later job on that copy would otherwise take the flags for data without asking.

**A range in floats on packed integers** was refused, except in a rechunk. It now bounds the unpacked values, as in netCDF-Java, and as NCEP and ROMS
mean it. netCDF4 compares it with the stored numbers, and masks nearly all of such a file (Unidata/netcdf4-python#703). A writer that meant stored numbers
and wrote them as floats gets a range that is too wide, and so xarray's answer. Telling the two apart by the size of the bounds was weighed:
it misreads a loose range on a tightly packed file, which `ncpdq` writes.

**Left.** One plan cannot read one variable of one source both with `apply` and with `ignore`, because a catalog has one encoding for it. That is refused.

**Supersedes** what journal 071 says of the valid range. **Tests.** `tests/formats/test_valid_range.py`.
