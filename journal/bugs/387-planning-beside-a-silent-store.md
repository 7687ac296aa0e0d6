# 387: Planning waited behind requests on a silent store

Subsystem: Scheduling and sharing a cluster

**How it showed** (a15, b04). A request on a local archive waited a minute for each request of the same user on a silent bucket, or if eight
other users had one each. Of N such requests, the last failed after N minutes.

**Cause.** One user's submissions were planned one at a time, and eight users' at once, and a planner kept its turn while it waited.

**Fix.** Those limits now hold for each pair of a source's store and a DEST's store. A submission that waits for its turn asks its own stores every
half minute, as [queued jobs do](381-queued-jobs-in-an-outage.md), and fails if they are gone.

**Cost.** More planners may run at once. Each still reserves its memory, so on a small coordinator those that wait can leave none for another.

**Test.** `test_a_request_on_a_silent_store_holds_up_no_other_request`.
