# 835: A read of DEST that stalls halfway is not repeated

Subsystem: Slow, silent and unreachable stores

**How it showed.** In [833](../833-the-promises-checked-a-fifth-time.md), a proxy before Azurite sent half of some answers, and kept their connections open. Each time that `verify` or an overwrite met one, it failed after 30 s,
though the store answered all else. With 0.6% of all reads stalled, jobs took minutes, and one failed after it had committed everything. That breaks promises 4 and 26. On S3 `verify` fails in the same way.
The errors say to run the same command again, and no result was harmed.

**Cause.** A request to DEST is given up after 30 s of silence, and is repeated only while it has waited less than 15 s (`Backoff::for_commits`). So a silent request is never repeated. Hedging helps only until an answer begins.
Azure suffers most, since a node reads each file there to publish it.

**Why it stays.** One repeat would double the time in which a silent DEST is noticed. Jobs on a silent store already take up to 155 s of the promised three minutes to fail. No fix was tried.

**Test.** `test_verify_repeats_a_read_whose_answer_stalls` is expected to fail.
