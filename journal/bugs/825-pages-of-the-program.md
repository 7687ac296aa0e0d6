# 825: The program's mapped pages counted against a leader's check, and failed a job

Subsystem: Memory and disk budgets

**How it showed.** `test_an_append_fails_no_job_that_fills_a_small_node` failed with one build, again and again, and passed with another.

**Cause.** [860](860-a-leader-that-waits-for-itself.md) lets a leader's check take unused memory only if the node's RSS leaves room. The RSS includes the pages of the program that the kernel has mapped,
which depend on the build and on the page cache. They were 43 MB in the failing run, beside 4 MB of heap.

**Fix.** For that decision the node's own growth counts only up to its part of the headroom. Buffers and subprocesses count in full. The test is unchanged.

**Cost.** If a node's heap has really outgrown its headroom, such a check can add 9.3 MiB to that.

**Tests.** That one, and `mapped_pages_of_the_program_do_not_keep_unused_memory_from_a_subprocess`.
