# 3842: Files on a file server are read a tick after their listing

Subsystem: Sources that change, resuming and upgrades

**Problem.** A server gives two writes within one tick the same timestamp. If its clock is over a minute late, the file looks at rest, and a cache keeps what was read between the two. [3520](bugs/3520-the-clock-of-a-sources-server.md) left that open. It is known from reading, and from a web server that stands in for a file server.

**Fix.** If a source is on a network file system, the leader lists the versions first, waits a tick, and only then hands out work. The listed timestamp's tick is then over, so any write after a read has a later one. The index of NetCDF and GRIB files waits likewise before it reads a file that it has not cached.

| Option | |
|---|---|
| Each reader waits at a timestamp newer than any that it has seen | No listing has to come first. But archives are written in order, so nearly every file would wait. |
| Wait inside each listing | A year is listed in nine groups, and again before the commit. |
| Always wait a full tick | On Lustre that is 1 or 2 s for every small job. |
| **20 ms always, and a whole second once for each newer stamp that a process sees** | Chosen. |

A network file system is any that is not on a list of local ones. A list of the remote kinds left out sshfs, GlusterFS, WekaFS and others, as a second reader found.

**Cost.** Nothing on local disks and in buckets. On a network file system, the listing no longer overlaps the first reads, and 20 ms are added. With whole seconds, a process waits 1 or 2 s when it first sees an archive's newest file. Nothing is read twice, and all stays cached. None of this was measured on a real server.

**What stays.**

- A memory map that stays dirty: the file has the attributes of one at rest.
- A web server whose `Date` is right while its files are stamped late. It sends the same headers as for a file at rest, and waiting would cost every job on the web a listing and a second. `test_a_chunk_that_a_late_file_server_has_just_stamped` is that case, with a stamp that never advances.
- Whole seconds from several clocks, of which one is over a minute late. The remembered newest stamp is then another clock's.

**Test.** The unit test of `stamp_tick.rs`, and `test_a_file_on_a_file_server_settles_a_minute_later`, which takes the new path. No test fakes a late file server, since the stamps come from a raw system call.
