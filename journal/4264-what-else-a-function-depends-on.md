# 4264: Settings of the standard library, tested files, and random outputs

Subsystem: Users' functions

**Settings.** A precision of 2 in `decimal` gave 1.333 for 1.32. Asking for `setup=` would refuse every function that imports `datetime`, and would miss a package that uses `decimal` itself. So the settings that can change a number are sent, as NumPy's are: the decimal context, the locale, the first weekday and `TZ`.

**Tested files.** [4021](4021-listings-programs-and-the-network.md) took these for invisible, since `stat` raises no audit event. But all tests of Python go through `os.stat` or `os.access`, which the watch now wraps. A tested file counts as read, and its time counts too if the function has asked for that.
Only the user's own code and less common packages count: the common ones test many files that differ between nodes. A folder that exists is not noted, or a function that makes its own cache would fail on its second run.

**Random outputs.** Outputs of `map_blocks` that lack a dimension which Dask's chunks cut come from calls of their own ([4020](4020-all-outputs-of-a-call-are-one-operator.md)).

| Option | |
|---|---|
| Refuse all such functions | It refuses `ds + 1` of any Dataset with a mask. |
| One call on the whole dimension | The other outputs would no longer get xarray's blocks. |
| Refuse if the trial has advanced a generator | It misses `default_rng()` inside the function. |
| **Call it twice on the sample, and refuse if the results differ** | Chosen. It costs one more process for each kind of output, and only in that case. |

**Tests.** `test_surroundings.py` and `test_watched_reads.py` in `tests/functions`.
