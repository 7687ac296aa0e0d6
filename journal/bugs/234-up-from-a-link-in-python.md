# 234: Python resolved `link/..` wrongly, and deleted another result

Subsystem: Deleting and overwriting

**How it showed.** `gridshift.delete("latest/../out.zarr")` removed another result than the path names (f09). Sources and `mode="w"` went to the same wrong place.

**Cause.** `os.path.abspath` drops `link/..` as text.

**Fix.** Python follows the engine's rule: a link that a `..` steps out of is resolved, and all others stay.

**Cost.** None.

**Test.** `test_python_follows_a_link_before_it_goes_up`.
