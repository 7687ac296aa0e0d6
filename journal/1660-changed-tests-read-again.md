# 1660: The tests that changed with checkpoints, the deadline and updates, read again

Subsystem: Tests, simulation and outside checks

Kind: measurement

Somebody who had written none of them read the changes to existing tests, checkers and planted bugs from 0be97788 to f3ecc39c, as in [1230](1230-changed-tests-of-0-7-0-read-again.md).
No test was run or edited for this. Not read: tests in crates other than the simulation, most of the simulated host, the generator of random programs, and the 96 recorded hashes that changed.
No change that was read lets a wrong number pass.

## Weaker

| What changed | Verdict |
|---|---|
| `a_healthy_job_outlives_thirty_coordinators` lost its case of two nodes (3f1b0118). The new test of that case passes whether the job succeeds or fails for no net progress, and sets no latest time. | **A protection of 0.6.0 is lost:** it finished this job. That follows from the deadline ([1360](1360-one-deadline-without-net-progress.md)), and the changelog says so, but the replacement is not as strict. Three nodes are back, and sixteen are new. |
| `test_lost_coordinators_count_only_against_the_job_that_ran` waits for the deadline, and not for 13 kills (af0d7e09). | A change was needed, but **it went too far.** It allows 400 s for a deadline of 110, would pass if the first kill failed the job, and no longer asserts that the second job stays queued. |
| The seed of silent nodes, 31101983, is an expected failure again (0c9cff9b). | **The test was changed, and not the system.** It takes 198 s where 180 are promised. It was an expected failure at 0be97788 too, and is a known issue. Nothing notices if it grows back to 363 s. |
| `test_a_year_larger_than_the_cluster_takes_passes` has deciles in place of the median. | **Lost coverage.** Deciles use no bounds, so the test no longer has bounds and several passes together. A median on a larger grid would restore that. |
| `an_input_that_kills_leaders_and_coordinators_by_turns_fails_the_job` no longer needs a lost leader. | Understandable, since a chunk now ends at most two nodes. But the test may no longer reach what its name says. |
| `many_unreachable_leaders_fail_no_job` looks for any failed leader, and not for a charge for giving up. | Slightly weaker evidence that its fault has struck. |
| The simulation excuses "no net progress" after any 8 kills or clean exits, if the last is 100 s after the start. | Follows the narrower promise 27. It does not check that the job really made no progress, so only scenarios that assert success would notice. |
| `test_long_series_have_few_tiles` allows 46 files, and not 9 (af0d7e09). | Follows from a commit for each year ([1421](1421-commit-tile-and-file-chosen-by-bytes.md)). It is a real cost for one cell's series. |
| GRIB parameters: 150 rules are sampled, where every row of a smaller table was compared with ecCodes. | Reasonable for the larger table, but half of the sample may be skipped. |
| `ffill` of huge integers fails the job, where `plan` refused it. | The error comes later. Nothing is rounded. |

## As strict, or justified

- **A replaced chunk is read again** (a9c987ac, b5473cee, and others in `test_changing_sources.py`, `test_netcdf_faults.py` and the simulation). Tests that expected a failure now compare every value with the changed source. Those that only needed a failed job get one in another way.
- **Faults that reach their state again** (2660a268): more ties in `test_partials.py`, and a damaged checkpoint is lost one time in eight, not in two. The workload and the mix of faults changed, but no assertion did. The same holds for the longer jobs in `busy_nodes.rs` and `restarts.rs`, and the batches of `test_preemption.py`.
- **The power cut** comes after 11 minutes, not 260 s (111325b6), with the same limit on reads. The product is weaker here, by choice: the first periodic checkpoint now comes after ten minutes. Two Python tests wait for staging, which removes a race.
- **The planted bug about clean exits** has a scenario of its own (bb7e0c7c), in place of the random sweep. So nothing shows any longer that the sweep finds such a bug.
- **Codecs.** `test_own_data.py` names zstd, which it had by default. `test_budgets.py` names `blosc:4`, since plain `blosc` is now streamed. The promises' reader leaves only the source's path out of its hash of metadata.
- **Stricter:** six quantiles on busy cores (2d58f48a), `store_sharing.rs`, poison chunks, thirteen lost leaders, and the checker of failed proofs. `test_an_owner_killed_while_it_streams` only finds its owner in another way. The lower share in `test_a_fast_source_and_a_slow_network` only shows that the links were used.

## Left open

- No test was found in which a chunk is replaced more than three times, so that the job must fail.
- `docs/limits.md` and promises 16 and 32 of `tests/promises/PROMISES.md` still say that a changed input fails the job.
- `damaged_or_unwritten_blocks_are_read_again` now has no spare memory, and takes a costly recovery as proof that a full disk has struck. No control shows that recovery is cheap without that fault.

## Changed afterwards, and read by nobody else

- `test_a_fast_source_and_a_slow_network` has links of 4 MB/s for the median, not 10, and the same assertions. The median now sends so little that it ended in 2 to 3 s,
  and in 9 of 16 runs no status showed a wait for the network, which must last 0.1 s. At 4 MB/s each of 12 runs showed it at least six times.
  At 1 and 2 MB/s the share that was sent fell as low as 0.063, close to the test's 0.06. Why is not known.
- `test_a_user_sees_their_own_jobs_and_computes_on_their_cluster` restores the real limit on requests that need no job, which a fixture lowers for all tests.

## A race in the test of joining nodes

`test_nodes_that_join_are_used_by_a_running_job` held one chunk. If the first node read the rest of that year meanwhile, one of the two newcomers often read nothing: in 12 of 30 runs.
A new case holds every hundredth chunk of the year, so that work is left, with the same assertion. In 24 runs each newcomer read at least 11%.
**The cause in the engine remains.** Probably a newcomer joins the nearly finished year, and not the one that is still to be read.
A second reader rejected the new case as a replacement. So the old one stays, as an expected failure that is not strict, until the engine is mended.

## A correction after the leader's last look

`test_a_correction_before_a_lost_shard_is_read_again` once got the source's whole earlier state. The likely cause, not confirmed, is that the survivor's log had every block, so nothing was read again.
A job of one sub-shuffle takes no further look, as at 1d1c6d4b. The test now accepts that state too, and still no mix. That is weaker, and nobody else has read it.
The guarantees say that a job looks once more when all has committed, which is not true of such a job.
