# 996: `verify` did not notice a changed `cftime_fill_value`

Subsystem: Committing and verifying Zarr results

**How it showed.** `verify` passed a result whose `cftime_fill_value` had been changed, though that says which of its dates are missing.

**Cause.** [Journal 246](246-valid-ranges-in-verify.md) left it out of the attributes that are checked.

**Fix.** It is checked as `valid_range` is.

**Cost.** None. The results of 0.5.0 keep their digests.

**Test.** `test_a_changed_valid_range_is_damage`.
