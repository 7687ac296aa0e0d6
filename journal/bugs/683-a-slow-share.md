# 683: A paused `share` opened the next result in its DEST

Subsystem: Security, permissions and credentials

**How it showed.** By reading: a `share` that was paused after its checks, while DEST was replaced, opened the new result.

**Cause.** It checked the owner, and then set the permissions of whatever folder had DEST's path.

**Fix.** The client names the claim, as for [a delete](501-a-repeated-delete.md). The coordinator opens the folder once, finds that claim in it, and sets the permissions through the same descriptor.
If the folder has another claim afterwards, it is closed again. The claim is the first that the command reads.

**Cost.** One more call, and a new version of the protocol.

**What remains.** An account that may write above DEST can rename it, and the nodes then stage files in that account's folder before the job fails. No permission of DEST's own prevents a rename.
Refusing such parents would refuse every common folder that is not sticky, and each node opens DEST by its path for each file. It is a known issue.

**Tests.** `a_slow_share_opens_no_later_result`, and as an expected failure `test_a_stranger_who_swaps_dest_gets_nothing_of_its_job`.
