# 3251: `down` took a machine that was cut off for stopped

Subsystem: Running and watching a cluster

**Found by** independent testing of the operator's commands, as a sibling of w11.

**How it showed.** `down` counted a node that had never heard the request, and exited with 0.

**Cause.** A node on another machine counted as stopped as soon as a connection to it failed, in any way.

**Fix.** `down` first tries each machine twice. One that neither accepts nor refuses a connection is named as not stopped, with status 1. One that vanishes only after the request, as a container does when its node ends, still counts as stopped.

**Test.** `test_down_names_a_machine_that_is_cut_off`.
