# 410: Tasks that were larger than a message hung the cluster

Subsystem: Memory and disk budgets

**How it showed.** Anomalies of 45 years of daily files, and an area mean with 721 x 1440 weights, stayed `running` for ever and stopped all other jobs (h02).
An irregular mask took nodes of 512 MiB to 860 (h08).

**Cause.** All new attempts of a node went into one answer to its heartbeat, which may have 64 MiB. Each task had its own copy of literals, views and lists of files,
and of up to 512 earlier tasks. Nothing reserved those.

**Fix.**

- An answer carries 256 KiB of attempts at most. A node fetches the others in pages, beside its heartbeats. So no task is too large, and a slow link delays no heartbeat.
- `Heartbeat::inherited` names an attempt's sub-shuffle, and the new coordinator makes the task from the plan. Only the tasks of precomputed or shared statistics are sent, up to 4 MiB.
- A task no longer holds earlier tasks, but the encoded plan, from which its leader makes them a few at a time.
- `Shared` interns large lists, so a process holds one copy of each view, literal, pickle, plan and list of files. The quota of plans bounds those.
- A task of a selection with gaps lists only the files that it reads.
- A message that is too large all the same is logged as an error, and a member's report of that size fails its job.

The mask now takes 40 MiB. Twenty kinds of request on 45 hourly years in 16,437 files ran on three nodes of 1 GiB, and agreed with xarray.

**Cost.** The protocol changes. A large task starts a few round trips later. Every task that rechecks an earlier stage carries the plan, even if it rechecks one sub-shuffle.
After a failover, a node's statistics beyond the 4 MiB are started again.

**Tests.** `test_long_archives.py`, `the_pages_together_are_the_encoding`, `a_report_that_is_too_large_for_a_message_fails_its_job_at_once`.
