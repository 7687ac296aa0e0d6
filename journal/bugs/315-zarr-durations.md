# 315: Zarr's `timedelta64` was refused

Subsystem: Zarr, codecs and CF conventions

**How it showed.** `timedelta64` was refused, or as a coordinate left out (e29).

**Cause.** Only the type of dates was rewritten as integers.

**Fix.** Durations are too.

**Cost.** None.

**Test.** `test_zarrs_own_durations`.
