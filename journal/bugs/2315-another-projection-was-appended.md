# 2315: A tile of another projection was appended

Subsystem: Updates and edits

**Found by** independent testing with real files, h09.

**How it showed.** The next UTM zone has the same `x` and `y`, and was stored under the store's zone.

**The cause.** Only the grid mapping's dummy value was compared.

**The fix.** See [2311](2311-equal-written-or-refused.md). Its attributes are compared, whatever its name.

**The test.** `test_only_the_projection_of_the_store_is_accepted_under_any_name` in `tests/api/test_edit_meaning.py`.
