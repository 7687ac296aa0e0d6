# 3520: A source's server stamped its files by another clock

Subsystem: Sources that change, resuming and upgrades

**Found by** the list of known bugs, W23, which [3300](../3300-further-changed-tests-and-closures-read-again.md) reopened.

**How it showed.** A web server's clock was a day late. A chunk was replaced within the second of its Last-Modified, and the next job got the old mean from the cache.
By reading, a memory map on a file server itself has the same effect: Linux leaves its pages dirty for up to 35 s, and a file counted as settled after 10 s.

**Cause.** A file's age was its server's timestamp less the coordinator's time. [3108](3108-stale-sources-that-no-reader-can-tell.md) took both for all that can be known, but a web server sends its own time in `Date`.

**Fix.** The planner finds a margin that is added to `--settle-time` for that job. It is stored in the plan, so all nodes and later coordinators agree on it, and no user's server affects another's job.

| The source | The margin |
|---|---|
| A web server, or a bucket without ETags | The most by which `Date`, with a proxy's `Age`, was behind when a request was sent. A sound clock gives 0. |
| NFS, SMB, Lustre, GPFS, BeeGFS or Ceph | A minute, for the server's dirty pages and its skew |

A memory map on another client needs nothing: NFS stamps the file when those pages arrive, and before that no reader gets them.

**Cost.** On a network file system, a file that changed up to 70 s before a sub-shuffle, not 10 s, is read twice and stays out of the local cache.

**What stays open.** A file server whose clock is later than that, and which holds no CLUSTER, or one that keeps pages dirty for longer. A file that it has just stamped has the attributes of a file at rest.

| Option | Why not |
|---|---|
| Take every file of another server for recent | Each job reads its input twice, and each reuse reads it once more. That breaks the promises that declared statistics read no input, and that regridding reads its source once, for every archive on NFS or Lustre. |
| A margin of an hour or a day | It breaks them for that long, and the leader alone would hash a result of terabytes that has just been written. A later clock still passes it. |
| Read a version only once it has been seen twice, 10 s apart | It needs no clock. But every cold request waits 10 s, and every sub-shuffle must list its input first. It does nothing for dirty pages. |
| Take the newest input's timestamp for the server's time | The last files of every archive stay recent for good, and all of a small one. |
| The time of access | `relatime` and `noatime` do not advance it. |
| Create a file beside the source | Archives are read-only. |

**Test.** `test_a_web_servers_objects_are_recent_by_its_own_clock` and `test_a_file_on_a_file_server_settles_a_minute_later`, which fakes the table of mounts.
`test_a_chunk_that_a_late_file_server_has_just_stamped` is expected to fail.
