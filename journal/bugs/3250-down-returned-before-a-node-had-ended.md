# 3250: `down` returned while a node was still exiting

Subsystem: Running and watching a cluster

**Found by** `test_down_waits_for_a_takeover_under_a_long_silence`, which failed once in CI.

**How it showed.** `down` reported the node stopped, and its process could not yet be reaped. It still held its port, files and locks.

**Cause.** `down` and `drain` took a process in state `Z` for ended. That is the state of its first thread alone. The other threads of a large process can take a while longer, since the last one frees its memory and closes its files.

**Fix.** A process has ended when it is in that state and has no other thread.

**Test.** `a_process_runs_until_its_last_thread_has_ended` holds a process in that state. The test that failed is unchanged.
