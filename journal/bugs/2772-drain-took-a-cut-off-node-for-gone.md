# 2772: `drain` took a machine that was cut off for gone

Subsystem: Security, permissions and credentials

**Found by** independent testing of launching, w11.

**How it showed.** It exited with 0. The node came back, and took work.

**Cause.** The coordinator took any departure for a drain, and the client a connection that timed out for a closed port.

**Fix.** The coordinator fails the drain unless the node has answered the request, or has closed its port. A stricter check in the client would have failed every drain from behind a firewall. A new coordinator does not know what the last one was told.

**Test.** `test_drain_and_doctor_fail_for_a_machine_that_is_cut_off`.
