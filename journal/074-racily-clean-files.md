# 074: Files whose bytes change under one timestamp, and `--settle-time`

Subsystem: Sources that change, resuming and upgrades

## The problem

A file's version was its size, inode and times. Linux stamps a file when a `write` begins, or when a clean page of a memory map is first
stored to. The bytes can go on changing afterwards. An independent check made both caches keep such bytes, in two ways:

- A job read a 64 MiB chunk during the one `write` that overwrote it. Jobs that began a second after the write said 0.0 where the file held 1.0.
- A chunk was edited twice through one `np.memmap`, with a job in between. Later jobs said 1.0 where the file held 2.0. That needs no race.

Both also happened with `--no-reuse`, through the local cache. We had known of the first, and had only documented it.
Git has the same problem with its index, and compares the contents of [racily clean](https://git-scm.com/docs/racy-git) files.

## Options

Only the last was built. The others were ruled out on paper.

| | Why not |
|---|---|
| Never cache a result of recent files | Whoever writes an archive and asks twice gets no reuse, and jobs share nothing. A commit and a resume would still trust the timestamp. |
| Wait until the files have settled | A minute's delay for every fresh archive, and no end to it while an archive is appended to. |
| The leader hashes recent files before and after the readers read them | Readers must wait for the first hash. A new leader has no first hash, while its gang keeps what it has read. |
| Each reader decides by its own clock whether a file is recent | A file that is recent at its first read and not at a repair, or at the commit, has two versions, and a healthy job fails. |
| Ask the kernel whether anybody has the file open for writing (`F_SETLEASE`) | It needs the file's owner, blocks writers, and sees one machine only. |
| **One threshold for each attempt, and the contents in the version** | Chosen. |

## The design

The coordinator gives each attempt a threshold: its clock, less `--settle-time`. A file whose change time is at or after it is *recent* for
that whole attempt, on every node and under every leader. So only one clock matters, and no file changes sides between the read and the commit.

- A reader adds a hash of a recent chunk's stored bytes to its version. The leader hashes the same chunks once reading has ended. The existing
  seal compares the two, so no message changed.
- A manifest and a cache entry record the threshold. A later check hashes the same files again, even if they have settled by then.
  So a fresh archive is reused at once, and an edit under the old timestamp is seen however late the next job comes.
- The first copy that finds the files settled and the same rewrites the entry. From then on a listing is enough.
- The local cache takes no recent chunk. Only a read of the file could prove a copy of it current.

**How long?** A minute: Linux writes a dirty page back within 35 s by default, which leaves 25 s for skew between the coordinator and a file server.
Our first guess was that this settles memory maps. But the very machine that we tested on keeps pages dirty for ten minutes
(`vm.dirty_expire_centisecs`). So a reader also writes back a settled file that changed in the hour before, with `sync_file_range`. The kernel
then write-protects its pages, and the next store stamps it. For a clean file that is one system call and no I/O.

**A flat minute was the wrong shape.** With the write-back, dirty pages no longer need it. What is left to wait for is clock skew, and one long `write`, whose
length grows with the file: a minute is too short for 1 GB on a busy file server, and it kept a small fresh archive out of the local cache for no reason.
The default is now 10 s, plus a second for every 8 MiB, so 138 s for a chunk of 1 GiB. The price is less margin for skew, and for maps on `tmpfs`.

## Costs

An archive on an object store, or one that has been unchanged for an hour, costs one comparison of integers for each file. A recent chunk is hashed by its
reader, and read and hashed once more by the leader, on up to eight threads. That is bounded by what was written just before the attempt.

Two costs stay after the files have settled. A resume reads the then recent files of each committed sub-shuffle, since a manifest never changes.
And a request that needs only some of a cached result's input chunks hashes its own, but does not rewrite the entry.
