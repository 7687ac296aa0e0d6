# 761: Planners that waited for a silent store held all memory for planning

Subsystem: Memory and disk budgets

**How it showed.** Two requests on a silent store took all the memory that a coordinator of 48 MiB has for planning, and a request on a local archive waited a minute for each ([387](387-planning-beside-a-silent-store.md)).

**Cause.** A subprocess kept its memory for as long as it waited.

**Fix.** A call that has waited 2 s for memory stops the subprocess that has had most time, if that has run for 2 s. Calls were always safe to run again. A call that has lost 8 s stops no other,
and one that has lost 90 s is not stopped again. While calls take turns, each submission also asks whether its source still answers, so those on a silent store fail together.
Asking the store before planning was not built: it misses a store that answers some requests.

**Cost.** On a coordinator that lacks memory for all planners, a slow request may be planned several times.

**Tests.** `test_requests_on_silent_stores_leave_a_small_coordinator_memory_to_plan`, which now checks the order of the answers and not a time; those in `sandbox/turns.rs`.
