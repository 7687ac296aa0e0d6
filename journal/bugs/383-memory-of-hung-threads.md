# 383: Memory that hung reads held was promised to other jobs

Subsystem: Memory and disk budgets

**How it showed** (g06). After a job with hung reads was cancelled, a healthy job waited for memory for ever, beside an idle node.

**Cause.** A thread that hangs keeps its buffers, and so its reservations. The coordinator planned with the node's whole budget.

**Fix.** A node takes what hung threads of ended attempts keep off the capacity that it reports, until they return. It measures that while it is
idle, and otherwise estimates it. An attempt that was placed before the coordinator knew, and finds no space, starts again elsewhere.

**Cost.** `status` shows the smaller budget meanwhile, and a job that needs more is refused or waits for a larger node.

**Test.** `test_memory_that_hung_reads_keep_is_promised_to_no_other_job`.
