# 310: `source(ds)` loaded the whole archive with `inline_array=True`

Subsystem: xarray objects as sources

**How it showed.** `source(ds)` loaded the whole archive if `ds` was opened with `inline_array=True` (e25).

**Cause.** The graph is run on stand-ins for its leaves, and an inlined one has no leaves to replace.

**Fix.** No graph is run that has a root other than a leaf.

**Cost.** None.

**Test.** `test_an_inlined_graph_is_not_run`.
