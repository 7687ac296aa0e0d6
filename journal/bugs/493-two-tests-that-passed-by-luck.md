# 493: Two tests that passed by luck

Subsystem: Tests, simulation and outside checks

One more request before a job starts shifts every later delay in a simulated run, so each seed becomes another sample. Two tests then failed, though the engine did nothing worse.

**`branches_send_at_most_1_1_times_what_they_send_apart`** divided one run by another of the same seed. The two share nothing but the seed's number, and a p90 alone sends
3.8 to 5.2 MB, depending on when its bounds arrive. The failing seeds had a lucky divisor, and an ordinary dividend. At 0.5.0, 5 of the seeds 24 to 95 fail the same way, with ratios of up to 1.24;
now 3 of 96 do, with up to 1.16. The test keeps its seeds, its workload and its limit of 1.1 for every single run, but the divisor is now the mean of the eight runs apart on equally fast cores.
A second reader found that this alone would miss a general rise of 6%, as in journal 117, so all 24 runs must also send no more in total than those apart. They send 0.96 times as much. No planted bug has confirmed that.

**`every_promise_is_kept_when_statistics_are_precomputed`** broke no promise, but no longer met a chunk that changes during precomputing. About one seed in a hundred does: at 0.5.0 three of
7000 to 7299 and five of the next 300, and now none and six. The test keeps its 300 seeds, and runs those next 300 as well.

## Tests that asserted a bug, or a cost

- `test_resuming_a_tampered_dest_puts_nothing_in_the_cache` expected a rerun over damaged chunks to succeed. It now expects the error, and still checks the cache.
- `test_random_file_sets` expected a file that another hides wholly to be ignored. It now expects the refusal (journal 303).
- `test_a_new_coordinator_finishes_a_deletion_in_a_bucket` needs `--force`, which is the cost of journal 200.
- `test_open_jobs_of_a_released_version` expects 0.4.0's job of several stages to fail and say why. It went on only by its stored plan, whose format has changed.
