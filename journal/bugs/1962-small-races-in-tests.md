# 1962: Small races in tests, and two tests that had been weakened

Subsystem: Tests, simulation and outside checks

| Test | Cause | Change |
|---|---|---|
| `test_verify_repeats_a_read_whose_answer_stalls` | None was found for cutting its stall to 10 s. In eight runs on a busy machine, the repeat came after 30.0 s. | The stall is 25 s again. |
| `test_a_year_larger_than_the_cluster_takes_passes` | The median took exactly two passes, where the test's plan said three. The nodes have room for about 133 tiles, and it had 200. The plan is probably made for more threads than the test's nodes have. | 300 tiles take three passes, so all cases again need more than two reads. |
| `test_up_passes_the_option_on…` | The wait for 731 files also ended at exactly 200. | Each run waits for its own number. |
| `test_batches_go_to_the_nodes_that_hold_them` | Idle nodes take the batches of one that stalls, as they should. Under load, eleven jobs of about 1.3 s read 66 to 78% at home, and the test needs 50%. | The same limit holds for five jobs together. That makes a stall matter less, but is not deterministic. |

Two benchmarks signalled nodes by bare pids ([1720](1720-reused-pids.md)), one of them from a shell six seconds later. They now use the handles of the processes that they started.
