# 2762: A Slurm prolog of over 30 s cancelled the launch

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, H11.

**How it showed.** With a prolog of 45 s, `up` blamed the network and cancelled its job.

**Cause.** Slurm shows a job as running during its prolog, and the nodes' 30 s began then.

**Fix.** They begin when the job's log exists, which is after the first machine's prolog. Twice that prolog's time is added for the others. The wait is shown.

**Test.** `test_a_long_prolog_cancels_no_launch`, on one machine.
