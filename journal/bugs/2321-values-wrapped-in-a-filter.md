# 2321: Values wrapped around in a store's filter

Subsystem: Updates and edits

**Found by** independent testing of stored results, c18.

**How it showed.** Under `FixedScaleOffset`, 700 was stored as 44.64.

**The cause.** Only xarray's encoding was decoded again.

**The fix.** Under any codec that is not known to be lossless, each file is read back whole, and may differ only by the rounding that the codec declares.

**The test.** `test_filters_may_round_a_value_and_not_spoil_it` in `tests/api/test_edit_meaning.py`.
