# 2359: `source` discarded edited attributes

Subsystem: Selections, labels and coordinates

**Found by** independent testing of suspicions, g31.

**How it showed.** A corrected `standard_name` came back as the files had it, with a warning.

**Cause.** Only a change of `units` was passed on.

**Fix.** Any change to the attributes of a variable, a coordinate or the Dataset is. A global attribute that was removed, and a coordinate whose attributes were all removed, still get those of the files.

**Test.** `test_attributes_that_were_edited_in_xarray_are_kept` in `tests/api/test_undecoded.py`.
