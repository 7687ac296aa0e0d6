# 3056: A variable of `open_mfdataset` kept its own times

Subsystem: Reductions, expressions and climate indices

**Found by** the list of known bugs, X8.

**How it showed.** If the files of `u` began later than those of `t`, `open_mfdataset(files).u.isel(time=0)` was another step than xarray's.

**Cause.** By default the call is `source(files)`, in which each variable has the times of its own files.

**Tried, and undone.** Such files were opened one by one, and joined as in xarray. Independent testing showed that this bypassed the checks of a source: a missing file passed (m61), means were joined with maxima (m62), and URLs were refused for a false reason (m55).

**Fix.** They are refused, with the choice of `join="outer"` or `source`. Finding that out costs one more look at the files' metadata, if they have several variables.
`join="outer"` had the hole of m61 before, since its check of the times planned all variables together. It now plans each by itself if they differ.

**Tests.** `test_open_mfdataset_asks_whether_to_pad_a_variable_to_the_times_of_the_others` and the one after it.
