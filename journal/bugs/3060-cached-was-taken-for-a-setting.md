# 3060: A module's `__cached__` was taken for a setting

Subsystem: Users' functions

**Found by** a lead from [2656](2656-hidden-settings-and-large-inputs.md).

**How it showed.** With `PYTHONPYCACHEPREFIX` set, a function was refused if its package keeps `globals()` in a variable.

**Cause.** Names such as `__cached__` were skipped as globals, but compared as the keys of a dict.

**Fix.** They are skipped there too.

**Test.** `test_the_place_of_compiled_files_is_no_setting`.
