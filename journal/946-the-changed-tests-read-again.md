# 946: A review of every test that changed between 0.5.0 and 0.6.0

Subsystem: Tests, simulation and outside checks

Kind: measurement

Somebody who had written none of the fixes read every line of a test or a checker of 0.5.0 that has since been removed or changed, and every line that was added to such a test. No test is gone without a successor.

| What changed | Verdict |
|---|---|
| The set of GRIB files that takes long to index waited 11 s, and not 3, to get past a regression. | **Loosened, and restored.** [724](bugs/724-indexing-files-that-never-settle.md) fixed the cause. Both waits run. |
| The test of variables with different labels expects xarray's answer in place of a refusal, but had a shorter gap. | Stricter. **The old gap is restored** beside the new one. |
| Three tests expect less of the engine: a killed delete and a killed overwrite in a bucket need `--force`, and 0.4.0's job of several stages fails. | **Weaker,** as the price of [200](200-late-deletes.md) and [726](bugs/726-old-jobs-of-several-stages.md). Each is a known issue, and each cause has an expected failure. Their checks of what readers see are unchanged. |
| `the_cluster_heals` may wait 300 s for its last answer, and not 10 ([830](830-the-promises-checked-a-third-time.md)). | Looser in time. The old limit judged the machine's load, and the simulation now asserts the 10 s. What the answer must say is unchanged. |
| Branches' bytes are divided by a mean ([493](bugs/493-two-tests-that-passed-by-luck.md)). | The old test failed 5 other seeds of 72 at 0.5.0. With its new total it is as strict ([803](803-tests-that-were-loosened.md)). |
| Two sweeps have more seeds. | All old seeds run as before, under the same checks. Only the proof that a rare case occurred may now come from a new one. |
| The limit on time without progress ([801](801-a-limit-on-time-without-progress.md)). | A plain livelock reaches it after 620 s, and not 820. It allows more reads only from five operands on ([902](902-the-checkers-read-again.md)). The tests' own seeds keep the fixed limit. |
| Oracles round each step of float32, in four files and in the simulation ([262](262-one-precision-for-each-value.md)). | The old ones were wrong, and no tolerance is wider. Two cases moved to the test of exact bits. The random chains widen their float32 variable first, and `test_random_programs.py` has the ones that do not. |
| Repeated steps with other values, a rerun over damaged chunks, and `median` with `--method nearest` expect a refusal or a failure. | The old tests asserted wrong answers. What else they checked is kept: the warning, the file that wins at a boundary, the cache, and the recorded chunks. |
| A library's panic is provoked by a read, and not by a file's time. | That time no longer panics. The assertions are the same, and `test_hostile_paths.py` has the time. |
| A tiny job takes 12, 10 and 6 round trips, not 7, 8 and 6. The local cache's test passes over requests for one byte. | Recorded costs. The counts are still exact. |
| A derived result's manifest may lack the hashes of partly filled chunks ([934](bugs/934-an-append-after-a-derived-part.md)). | That field is new. All that 0.5.0 compared must still be equal. |
| A paused mean has one try, the excuses of the checkers, a small node's allowance for a child, and the hours of a biased start. | Stricter. |
| Patterns for the keys of intermediate files and for deletes, and new fields of test data. | They follow the code, and strike the same step. |

**One test proves less than it seems to.** 0.5.0's job of several stages goes on in `test_open_jobs_of_a_released_version` only because its source is synthetic. On a stored source it fails, as 726 argues, and the known issue now says so.

**The promises** were compared with those of 0.5.0 too. No page of `docs/` that makes one pointed to the known issues, so some open bugs read as exceptions. Each now points there.
Promise 2 said that a DEST of another result format is always refused, which [492](492-what-an-upgrade-keeps.md) had made untrue.
