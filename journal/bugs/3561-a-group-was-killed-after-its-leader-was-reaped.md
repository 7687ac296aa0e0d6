# 3561: A process group was killed after its leader had been reaped

Subsystem: Tests, simulation and outside checks

**Found by** the list of known bugs, S15.

**How it showed.** By reading: between the reaping of a function's process and the signal to its group, another process of that account could get the id and lead a group. The client's two trials of a function had the same order.

**Fix.** All three wait for the end without reaping (`WNOWAIT`), kill the group, and then reap. The zombie holds the id meanwhile. A node looks every 50 ms, so it notices a crash up to that much later.

**Test.** `a_child_that_has_ended_keeps_its_id_until_its_group_is_killed` and `test_a_trials_process_keeps_its_id_until_its_group_is_killed`.
