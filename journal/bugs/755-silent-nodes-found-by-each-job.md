# 755: Each job waits a minute to find the same nodes cut off from its source

Subsystem: Slow, silent and unreachable stores

**How it showed** (seed 31101983 with a lasting fault). A job with a poison chunk failed after 363 s, where three minutes are promised.

**Cause.** Two of three nodes got no answer from the source, and the chunk kept killing the third. A node is taken off one job at a time, so each of four jobs waited 65 s for the same two nodes.
While the third was down, the next job started on those two, and held up the first.

**Still open.** Taking a node off every job on that source changes the rules for silence, which are easily broken ([955](955-a-silent-node-brought-back.md)), and was not tried. Every job ends, and nothing wrong is committed.

**Test.** `a_poison_chunk_fails_its_job_in_time_beside_jobs_that_wait_for_silent_nodes` is expected to fail.
