# 674: 10,000 random programs beside xarray

Subsystem: Tests, simulation and outside checks

Kind: measurement

Seeds 40000 to 40407 drew 10,187 programs. Those before 40272 ran on a66c8e78, and the others on that commit with the fixes of journals 672 and 673.
8,943 gave xarray's answer, and 1,228 were refused (12.1%). Ten failed on an integer's overflow, which the checker allows. Six differed:

| Seeds | The difference | The verdict |
|---|---|---|
| 40003 | A slope beside an infinity was NaN. | A bug, [now fixed](bugs/673-a-slope-beside-an-infinity.md). |
| 40003, 40323 | The weighted variance of one infinity is NaN, and 0 in xarray. | xarray skips the NaN that it makes on the way, as in `cov`. NumPy gives NaN. |
| 40043, 40138, 40189 | With `closed="right"` and a last date on an edge, there is an empty last period. Its `any` or `all` is NaN, and false or true in xarray. | xarray fills only that period, and only with cftime's dates. Its other empty periods are NaN, and so is the last one with NumPy's dates. |

The checker excuses none of them, so a run of these seeds still fails.

A second reading accepts two choices of journals 666 and 671. With `--weights`, a sum that is NaN in xarray may be infinite: neither passes for a number, and the reference says so.
The checker uses floats only where xarray computes with Python's objects, and compares as strictly as before.
