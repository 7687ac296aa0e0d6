# 545: A large task never reached a node over a slow link

Subsystem: Lost nodes, stragglers and coordinators

**How it showed.** With 150 kB/s from the coordinator to a member, a job with 2.8 MB of weights stayed `running`, and nothing was logged.

**Cause.** The pages of a task (journal 410) shared a connection with heartbeats, whose answers waited behind them. Each missed heartbeat began the fetch anew.

**Fix.** Pages have a connection of their own.

**Cost.** One more connection to the coordinator for each node, until 30 s after its last large task.

**Test.** `test_a_member_fetches_a_large_task_over_a_slow_link`.
