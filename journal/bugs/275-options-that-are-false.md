# 275: `skipna=0` skipped missing values

Subsystem: Reductions, expressions and climate indices

**How it showed** (c14). `skipna=0` and `skipna=np.False_` skipped missing values.

**The cause.** The code asked for `is False`.

**The fix.** One function, `is_false`, reads `skipna` and `keep_attrs`.

**The cost.** None.

**The test.** `test_skipna_may_be_anything_false`.
