# 2770: Sharing an updated result opened its earlier stages

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, S9.

**How it showed.** Whoever could read a shared anomaly could read the climatology that was kept for its next update.

**Cause.** One list, on the top folder, decided about all files.

**Fix.** A user's job with several stages closes their folder to all who may only read the result. Opening and verifying need none of it, but such a reader's `cp -r` now complains of that folder. An older result gets this at its next update. The operator's own results follow the umask, as before.

**Test.** `test_sharing_a_result_opens_none_of_its_earlier_stages`.
