# 2471: SIGTERM during a drain saved nothing

Subsystem: Lost nodes, stragglers and coordinators

**Found by** independent testing of the core under faults, m04.

**How it showed.** The node kept to the ten minutes of the drain, and exited with 1 after 23 s.

**Cause.** Once the drain had begun, nothing watched for the signal.

**Fix.** The signal starts the hand-over again, with its own 20 s.

**Test.** `test_sigterm_during_a_drain_saves_the_work_in_time`.

Independent testing of this fix (t09) found that `down` did not shorten a drain either. It does now.
