# 1860: The remaining tests that 0.7.0 changed, read again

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
