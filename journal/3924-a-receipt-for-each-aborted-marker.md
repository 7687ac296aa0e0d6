# 3924: An aborted marker gets a receipt

Subsystem: Deleting and overwriting

**Problem.** Seed 4728 of the simulation of reused DESTs ended with a guarded key, which refused a rerun. With 409 on a quarter of the completions, 5 of 300 seeds did. No data was harmed. Since [3822](3822-a-guard-does-not-expire.md) such a guard lasts until `delete --force`.

**Cause.** A marker counts as stalling if its record is there, its upload has ended, and its file is still there. Whoever knew better said so only by removing the record. That can be undone, and can come too late.

- In 4728 a slow deleter wrote its record after another had finished, and after the next result had the same bytes. It saw the new claim, removed the record and aborted its marker. A late copy of the PUT brought the record back. A third deleter of the *old* claim then guarded the *new* result's file.
- After a 409 a deleter aborts its own marker. If it is then slow for 6 s, a rival writes a guard, and nothing took that back.

| Option | |
|---|---|
| Do not retry a marker's completion after a timeout | The wrong guess of [3922](3922-one-timeout-and-why-azurite-stalled.md). It changed no seed, and one lost request failed 9 of 137 trials, all of them deletions. Removed. |
| Remove a guard that proves needless | Not built. A late copy brings it back too, and deleters that have read it leave their markers. |
| **No guard once the claim is gone** | Chosen. The deleter that removes the claim has settled every marker that was sent, and has swept the records. So only a record that came later is affected. |
| **A receipt for each marker that can never arrive** | Chosen. It only adds knowledge, so the order of late requests does not matter. |

A marker with a receipt gets no guard, and a guard that it already has refuses no bytes. Receipts are deleted with the other bookkeeping unless DEST has a guard. A deletion that meets no fault and no rival sends no further request.
A receipt needs proof: an abort that succeeded, a completion that was never sent, or the refusal of the only request where no gateway repeats any.

**Wrong guess.** My first version had only receipts, and wrote none once the claim was gone. The log of 4728 showed that this was exactly its case. The two changes were measured only together.

| Runs that end with a needless refusal | Without both | With both |
|---|---|---|
| The 2,000 seeds on S3 | 3 (4728, 4832, 6668) | 0 |
| With conflicts | 5 of 300 | 3 of 900 |

Both columns retry a completion after a timeout. 4728 fails on the left, so the retry has not merely shifted its draws.

## What remains

An abort and its receipt are two requests. Traces of the runs with conflicts show three ways to a needless guard:

1. The deleter is killed between them (seed 386). Where no gateway repeats requests, it helps to leave the upload open after a 409 until the record has gone. That was tried, and mended this seed.
2. A completion is sent twice, and then its abort finds nothing (seed 855). Probably the abort's own first answer was lost.
3. A rival aborts the upload because it is listed, before its record has arrived, and the owner has sent its completion twice (seed 121). A receipt for those aborts should mend it. Not built.

Seed 121 does not replay exactly, probably because records have random names and are settled in their order. So the conflicts are not in the suite yet: the test would fail by chance.

Another order might avoid all three: replace the file first, note that the other markers are still open and can no longer be accepted, and abort them last. But then a marker that has arrived must be told from one that stalls. It is neither built nor ruled out.

**Also wrong at first:** receipts had a folder whose name a deletion did not know as bookkeeping, so they stayed. The simulation of long stalls found that at seed 6. They now lie in `__gridshift/refused`, a word that 0.8.0 knows too.

Afterwards all 55 trials of a deletion with one lost write succeeded.
