# 3056: A variable of `open_mfdataset` kept its own times

**Found by** the list of known bugs, X8.

**How it showed.** If the files of `u` began later than those of `t`, `open_mfdataset(files).u.isel(time=0)` was another step than xarray's.

**Cause.** By default the call is `source(files)`, in which each variable has the times of its own files.

**Fix.** If the variables differ in a coordinate, each file is opened by itself and they are joined as in xarray. That needs a list or a plain local glob. Any other pattern is then refused, at first with a false reason (independent testing, m55). Finding that out costs one more look at the files' metadata, if they have several variables.

**Test.** `test_open_mfdataset_pads_a_variable_to_the_times_of_the_others`.
