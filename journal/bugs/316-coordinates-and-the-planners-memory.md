# 316: A long coordinate was called corrupt when the planner lacked memory

Subsystem: Zarr, codecs and CF conventions

**How it showed.** A sound coordinate in one Blosc block was called corrupt (a16).

**Cause.** Blosc reports a failed allocation as damage, and the sandbox believes an error that recurs once with twice the memory.

**Fix.** After such an error the planner allocates what decoding may have needed. If that fails, the sandbox sees a lack of memory and goes on
doubling.

**Cost.** A damaged coordinate with large chunks takes more tries to report.

**Test.** `test_a_long_coordinate_in_one_blosc_block`.
