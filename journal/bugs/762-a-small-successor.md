# 762: A small new coordinator loaded every plan and passed its budget

Subsystem: Memory and disk budgets

Status: partly superseded by [954](954-a-plan-too-large-to-read.md)

**How it showed** (a12). A node of 64 MiB took over 30 large plans, and peaked at 190 MB.

**Cause.** The quota for plans was checked only when a job was submitted. A successor loaded every record, sixteen at a time.

**Fix.** It reads only as many records at once as the quota allows, and loads plans up to the quota, and always one. The other jobs stay in CLUSTER, show as queued, and are loaded in the order of their arrival as jobs end.
One that is cancelled or withdrawn from is loaded at once, one at a time, and ends in the usual way. The same case now peaks at 66 MB.

**Cost.** What an unloaded job was running is started again. While any job is unloaded, new jobs are refused as on a full cluster, and so is `delete --cluster`, since only a plan tells what its job reads.

**What remains.** A single plan is loaded whatever its size. Failing its job would be worse.

**Tests.** `test_a_small_successor_of_a_large_coordinator_stays_within_its_budget`, `test_a_small_successor_loads_jobs_as_others_end`.
