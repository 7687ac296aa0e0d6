# 769: Zeroed GRIB messages, uncounted NetCDF records, and two long waits

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Status: partly superseded by [1141](../1141-extra-bytes-are-refused.md)

These were left open, each with a test that was expected to fail. [770](770-zeros-in-place-of-a-message.md) and [771](771-records-told-from-padding.md) take up the first two.

**Zeros in a GRIB file.** Writers pad messages to a block's size, and a file may have gaps in time. A message has no count of its neighbours and no fixed length, so one that is all zeros leaves a valid file.
The test is `test_a_message_that_was_overwritten_by_zeros_is_not_passed_over`.

**Uncounted records.** [811](811-records-that-were-never-counted.md) needs two rising labels. One record may be half written, and without labels nothing tells records from padding.
A warning for bytes past the count that are not zero has not been tried. The test is `test_any_record_that_was_never_counted_is_noticed`.

**A plan that the coordinator cannot read** kept all new jobs out, until [750](750-jobs-beside-an-unread-plan.md).

**Nodes that all fall silent in turn.** Twelve took 289 s to fail a job. Until the last is silent, this is the job that [952](952-time-lost-on-sick-nodes.md) keeps alive.
A node shows that it is one of them only once it has had the work for longer than a healthy request may take. So any wait for each node passes three minutes on a large enough cluster, unless the work is given to many at once. That was not built.
The test is `a_job_whose_nodes_all_fall_silent_in_turn_fails_within_three_minutes`.
