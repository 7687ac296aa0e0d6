# 2900: Tests that hid faults, read again

Subsystem: Tests, simulation and outside checks

**Found by** the list of known bugs. A reader who had written none of these tests compared each with its form at 1d1c6d4b. Only the tests that were changed here were run.

| Row | Verdict |
|---|---|
| T4, late copies | **As strict again.** `test_late_steps.py` and `dest_reuse.rs` stall writes inside S3 and GCS. The simulation still repeats no delete by name, and honours every write's condition. Stores of those kinds are now refused ([2271](2271-requests-that-cannot-be-made-safe.md), [2852](2852-completions-without-a-condition.md)), and tests with a real server show that. |
| T9, a slow node | **Unchanged,** and the engine was mended: 0 failures in 160 runs ([1960](../1960-readers-time-the-links.md)). |
| T10, joining nodes | **Restored.** The old case must pass again, beside a new one ([2122](../2122-first-batches-and-one-early-miss.md)). |
| T13, reinstated members | **Replaced by one as strict.** An outage could pass while the node read nothing, so it now counts failures. No run may have a fourth, or shards after a third, and one must reach the third. |
| T14, the leak test | **Same limit,** in a process of its own. Its counter is per thread, so other tests' threads disturbed it. Which object passed between them is reasoned, not traced ([1460](1460-the-memory-test-needs-its-own-process.md)). |
| T15, a slow network | **Not weaker.** Slower links put more pressure on the budgets that it tests. The share of 0.06 only shows that the links were used. It and the wait that must be seen still depend on timing. |
| T16, a busy store | **Unchanged.** The idle time was found, and the least share of eight seeds became 0.958 ([1942](../1942-first-batches-and-the-stores-idle-time.md)). Time is simulated, so load cannot change the verdict. |
| T17, proof that a fault struck | `many_unreachable_leaders_fail_no_job` is as strict: such a leader is no longer charged, and `LeaderFailed` is emitted in the same place. The other two were weaker. One now has a control without spare memory, and the other again demands a lost leader. |
| T18, lost coordinators | **Restored.** A second case gains before the first loss. It passed 20 of 20 runs of 62ac4c49 on a busy machine, where the job failed 116 to 137 s after the gain. Its floor is the deadline less one loss's 15 s. The promised three minutes are held only in simulated time, by `silence.rs`. |
| T22, GRIB rules | **Stricter.** 85% must be compared, for 50%; 140 of 151 are. A field that Gridshift leaves out must have a statistical process that it does not read. |
| T22, a long series | **Stricter.** Tiles were compared as lists, so only their first side counted. Now all sides and their number do. The 46 files are one for each commit, by design ([1421](../1421-commit-tile-and-file-chosen-by-bytes.md)). |
| T22, the rest | The wait for 200 files is mended. The trace's loose assertion is only a control: the owner's events are compared in her file, and the other user's page must be blank. Fixed property cases give one verdict, and `make search` draws new ones. |

## The first table of [2081](../2081-weakened-tests-made-strict-again.md)

Agreed in each row. The floor of 105 s is the 135 s of lost tries, less the two tries before the clock starts. Two rows stay weaker, as it says: seed 33600982 does not run as drawn, and the tie behind `astype("float32")` is not checked.

## Commit cc740c90

| Change | Verdict |
|---|---|
| Fault tests in Python, and the simulation's scenarios | No time limit is wider, and no workload smaller. |
| The expected failure that xarray reads committed integers became a test that it cannot. | A limit, rightly: it would take absent chunks for values. |
| `update_dest` forces a deletion after any refusal for "earlier bytes". | **Weaker.** It should accept that only if the store has stalled a write in that run. |
| Guarantee 1 | Stronger, since no absent integer reads as a number. Withheld metadata went from a known issue to a part of the promise. |
| Guarantee 11 | A gain is measured against the last minute, and tries that keep nothing end after 135 s. That is what the code does. |
| The other guarantees | Shorter, with the same promises. Guarantee 7's known issue now names nodes under 64 MiB, where 0.7.0's list said 48. |
