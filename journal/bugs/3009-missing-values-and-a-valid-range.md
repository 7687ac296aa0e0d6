# 3009: A store with a valid range refused missing values

Subsystem: Updates and edits

**Found by** independent testing of edits, i05.

**How it showed.** "the store cannot hold sst=nan", for any computed field with land, in a store whose `_FillValue` lies outside its `valid_range`, as CF prescribes.

**Cause.** The encoded fill value was compared with the range.

**Fix.** The one function that finds invalid numbers leaves out missing values.

**Test.** `test_a_missing_value_need_not_lie_in_the_valid_range`.
