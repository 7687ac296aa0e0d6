# 3204: Three tests of the simulation that proved too little

Subsystem: Lost nodes, stragglers and coordinators

**Found by** the list of known bugs, T7, T8 and T17.

**Two nodes under thirty kills** (T7). The test passed with either outcome, and ignored the simulation's own verdict. The job survives with 19 of 20 seeds, and did with 16 of 20 at 62ac4c49.
With the others it really gets nowhere for 110 s, and promise 11 says that it must then fail. So one seed that must succeed would test only luck.
`a_job_on_two_nodes_outlives_thirty_coordinators_unless_it_gets_nowhere` runs twelve seeds. Most must survive, and [the simulation checks](3201-the-simulation-checks-no-net-progress.md) that each failure is true. All tests with thirty kills now demand that check.
The case of three nodes in `a_healthy_job_outlives_thirty_coordinators` truly gets nowhere with 1 of 20 seeds, at both commits. It is unchanged.

**A lost leader** (T17). `an_input_that_kills_leaders_and_coordinators_by_turns_fails_the_job` again demands a run that loses both.

**Pinned seeds** (T8). Any change of timing moves a seed off its bug, so those seeds prove nothing now.

| Seed | What guards its bug |
|---|---|
| 33200756 | The budget of retries that was charged no longer exists, and a leader whose gang is silent is charged nothing. One random seed in six is a rolling restart, in which any charge is a false alarm. |
| 9242, 91077 | See [1002](../1002-leftovers-of-a-deleted-result.md). Nothing was added. |

The planted bug that revokes no moves of an update's base is still caught only by `test_killed_updates.py`.

**A planted bug escaped again.** `a_job_ends_under_lasting_churn` no longer catches `repairs-not-logged-for-all-shards`. `a_quarter_lost_at_any_moment_costs_what_it_had_read` does, so both now run against it.
