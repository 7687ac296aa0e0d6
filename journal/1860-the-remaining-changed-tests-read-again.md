# 1860: The remaining tests that 0.7.0 changed, read again

Subsystem: Tests, simulation and outside checks

Kind: measurement

[1230](1230-changed-tests-of-0-7-0-read-again.md) and [1660](1660-changed-tests-read-again.md) left out the tests of all crates but the simulation, the simulated host, the recorded hashes, and 24 commits.
Somebody who had written none of them compared every test function of 1d1c6d4b with today's by its name, so that a moved test does not pass for a removed one.
Of the removed tests that those two entries had judged, only the names were read again.

## Restored or added

| What was lost | Now |
|---|---|
| No test had a quantile's bounds and several passes together. | A median on 200 x 400 cells is back, beside the deciles. Its plan has three passes, and real nodes take two, so it asserts more than 1.9 reads where the others assert more than 2. Budgets that give three took 113 to 152 s on a busy machine, against 25. |
| Nothing showed that a job fails if its chunk is replaced a fourth time. | A test of the scheduler does. |
| The expected failure that a crash of C code ends no node was removed, though the bug is still listed. | It is back. It holds the chunk until the job is accepted, where it had relied on a client's patience of one second. |
| The data chunks of six recorded rechunks have new hashes, since Blosc is the default. So nothing tied a rechunk's bytes to those of 0.6.0. | With `--codec zstd`, all six give the hashes of 0.6.0, in all 58 chunks. One stays as a recorded case. |

## Weaker, and left so

| What changed | Verdict |
|---|---|
| The four unit tests of the send buffer went with it. The reader's log and its rule for sending have none. | Only the simulation and real nodes test them. Those notice a lost block, but not a frame that leaves too early. |
| `conftest.py` makes every `compute` with a cluster run a job. | It keeps the old tests on the nodes. Only one test has the real limit. |
| The test of a token holder's trace accepts any page that is not blank, if the client has taken the events. | It removes a race. The other user's page must now be blank, which is stricter. |
| `test_a_store_keeps_the_coordinates_that_any_of_its_variables_has` takes a maximum, not a quantile. | A quantile now drops `height`, as xarray's does, so the old case would show nothing. |

## As strict, or gone with their mechanism

- The budget of retries, crash markers, isolated jobs, the limit of eight bounds and the old formats of endings no longer exist. The deadline that replaces the first has tests of its own, the saved record among them.
- Three removed tests were expected failures at 0.6.0: the crash of C code above, thirty kills of the only node, and requests that a long job has already sent.
- The rest follow a changed signature, the plan's version, or a raised limit, or have more cases. A tiny commit now takes fewer round trips, and the bound on a partial aggregate's memory is tested at four settings.
- The simulated host only gained faults: full, hung, lost and damaged checkpoints.
- Tests now keep processes in place of their pids, with the same assertions.
- `test_verify_repeats_a_read_whose_answer_stalls` stalls the reads of its first 10 s, not 25. The engine without the fix still fails it.

## Changed since 9fc54d99

A second reader compared the tests up to 55e3214e. The verdicts come from reading alone: nothing was run.

| Test | As strict? | A race? |
|---|---|---|
| `test_lost_coordinators_count_only…` | Stricter: the job must not fail within 100 s. But one kill now comes before the large gain, so a gain before the first loss is not tested here. | A small one: 100 s leaves 10 s of slack against the deadline of 110 s. |
| Thirty kills among two nodes | Stricter: a failure must also come before 183 s. As before, the job need not fail. | No, time is simulated. |
| Two removed `should_panic` marks, on silent nodes | Stricter: both tests must pass, and one asks for exactly one wait. A new mark records that reads of minutes count as no progress. | No. |
| `cached_inputs.rs` | Yes. The later job asks for a median, so that a cached result cannot be why it goes first. | No. |
| `test_up_passes_the_option_on…` | Yes. It no longer counts files that are still empty. | One is gone. An old, narrow one stays: the cold run's wait also ends if it happens to see exactly 200 files. |
| `test_a_dataset_that_was_cut_anyhow…` | The same assertions on narrower input: all files now say that they hold instants. A new test covers the refusal of alternating files that do not. | No. |
| `test_a_correction_before_a_lost_shard…` | Stricter: a success must have the corrected values. | No, the function is held until both corrections are written. |
| The random programs in `tests/support/fuzz` | Nearly. No case is skipped, but xarray's answer is corrected in six more ways. All six are differences that the reference lists, among them that mean dates are rounded to a microsecond. | No. |
| Two removed expected failures: a repeated block on Azure, and steps in hours and days | Stricter. The second now compares values. | No. |

The rest have more cases, follow a moved name, or share a helper, with the same seeds and assertions.
