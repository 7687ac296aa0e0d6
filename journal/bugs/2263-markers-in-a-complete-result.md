# 2263: A marker made a complete result unreadable, or was taken for a foreign file

Subsystem: Committing and verifying Zarr results

**Found by** independent testing of the guards of [1921](../1921-a-key-in-doubt-is-never-freed.md) (n01, n02, n04). No release had them.

**How it showed.** After one killed job on S3, an overwrite in format 2 left a marker at `zarr.json`, which readers prefer to `.zgroup`. Later overwrites were refused because of Gridshift's own markers.

**Cause.** A resume left the killed job's record of uploads, and any later change of the key made the upload look stalled. A guarded key then held a marker for good, used or not.

**Fix.** A job that completes removes the records whose files have arrived. A complete result keeps no marker, and an overwrite knows markers as its own. That costs two listings at the end of a job on S3. A write that stalls until then can leave a stray file at a key that the result does not use.

**Test.** `tests/faults/test_guards.py`.
