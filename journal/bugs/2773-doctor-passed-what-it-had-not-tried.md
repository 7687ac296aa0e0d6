# 2773: `doctor` passed what it had not tried

Subsystem: Security, permissions and credentials

**Found by** independent testing of launching, w10 and w13, and the list of known bugs.

**How it showed.** It passed when a firewall hid every node, gave a speed for chunks that were absent, and passed a GCS endpoint on which no job can publish.

**Cause.** No answer counted as no cluster, filled chunks counted as read, and its trial move was a copy.

**Fix.** A renewed lease without an answer fails the check. Only chunks that exist are counted, and it says so if there were none. On GCS it uses `objects.move`, as a job does.

**Test.** `test_drain_and_doctor_fail_for_a_machine_that_is_cut_off`, `test_doctor_gives_no_speed_for_absent_chunks` and `test_a_gcs_endpoint_that_cannot_move_an_object_is_named`.
