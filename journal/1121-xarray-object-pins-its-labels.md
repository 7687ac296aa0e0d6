# 1121: An xarray object is a snapshot: its labels are pinned in the plan

Subsystem: xarray objects as sources

**How it showed.** A saved plan of `source(ds.sel(time="2011"))`, of a store that held only that year, took in 2012 once that was appended.

**Cause.** Nothing tells such a selection from none. Journal [796](bugs/796-a-selection-that-kept-everything.md) therefore looked at the source again before each plan,
and added a cut only if the labels had changed. A plan that was saved before the change had no cut.

**Options.** Two selects for each dimension, always, would triple the operators, of which a plan may have 256. Keeping the second look, and pinning only saved plans,
would be two rules, and a plan that waits in a queue is a saved one too.

**Choice.** An xarray object is a snapshot. Its scan has `pinned`: a length and a digest of the labels for each whole dimension. The planner cuts the scan to that length,
and refuses other labels. A cut that keeps everything makes no node, so the physical plan, the request's hash and the history are those of the path.
The second look is gone, and with it one of the two calls of the engine for each plan.

**Cost.** A saved plan of `source(ds)` no longer runs on an archive with other labels. `source(path)` makes a plan that does.

**Supersedes** journal 796. **Test.** `test_a_saved_plan_of_a_selection_that_kept_all_dates_takes_in_no_new_ones`.
