# 452: A request's memory was not counted against its user's quota

Subsystem: Security, permissions and credentials

**How it showed** (h14). 800 kB of attributes in a request took 27 MB once parsed, for each of a user's 200 open jobs.

**Cause.** An open job keeps its request, and the quota counted only its plan.

**Options.** Keeping the request as text would still parse it at each save and each failover, for all jobs at once.

**Fix.** The request's memory is counted from its JSON, and added to the plan's, also at a failover. A request that alone exceeds its caller's quota is refused before it waits for anything.

**Left.** Parsing one message takes tens of megabytes for a moment, and the operator's submissions are not counted while they wait.

**Cost.** A request with megabytes of literals needs up to a quarter more of the quota.

**Test.** `test_a_request_counts_against_the_quota_though_its_plan_is_small`.
