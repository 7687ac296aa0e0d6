# 2301: Two slow edits aborted each other for minutes

Subsystem: Updates and edits

**Found by** a review of the design, and shown by g09 (H1).

**How it showed.** Two disjoint regions of 160 chunks, in a bucket with 50 ms for each request, had not ended after 150 s.

**The cause.** Nobody could tell a running edit from a killed one, so each newcomer fenced off the one that was staging.

**The fix.** An advisory lock, `__gridshift/edit`, which its holder rewrites each second. Others wait, and take it over once it has stood still for 6 s by their own clock. The fences are as before, so no data depends on the lock.

| Option | |
|---|---|
| Stage without fencing, and let `N.next` choose | No clock. But a guest's base is made for one patch, so guests cannot share a claim, and each loser uploads all of its patch in vain. It also cannot say whether a committed edit was interrupted, which [2303](2303-an-edit-is-identified-by-its-values.md) needs. Not built. |
| Hold a lock while Python makes the patch | No patch is made in vain. But a stopped Python, whose engine process goes on, would block the store for good. Not built. |
| **Hold it while the engine applies the patch** | Chosen. A holder whose own requests go unanswered sends no heartbeat. |

The first version did worse than no lock in the simulation, where a request stalls for up to 40 s: 170 of 540 runs had over three appends, and 200 are required. One stalled heartbeat held up the next, and sending them independently gave 192. Then a quarter of all calls still failed because one of their many polls went unanswered, so a poll may now fail.

It costs about six requests for each edit, and the call after a killed one waits 6 s.
On a loaded machine that wait once let the held commit of a paused append time out. Since a call can now learn whether it has committed ([2300](2300-a-lost-race-was-called-damage.md)), it goes on after such a failure, twice, if the store answers again.

**The test.** `test_a_running_edit_is_awaited_and_not_aborted` in `tests/faults/test_interrupted_edits.py`.
