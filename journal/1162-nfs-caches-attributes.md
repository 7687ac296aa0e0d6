# 1162: NFS caches `stat`, so a corrected source could look unchanged

Subsystem: Sources that change, resuming and upgrades

**Problem.** A file's version is its size, inode and times. Leaders took those from `stat` by path, which NFS answers from a cache for up to a minute.
A rerun or a cached result could then give the values from before a correction that another machine had made. Readers were safe: they open the file, which asks the server.

| Option | |
|---|---|
| Require `noac` for sources | Sources lie on other people's mounts. A refusal there is no fix. |
| Open each file, as token holders' jobs do | Right on NFS. On Lustre and NFSv4 an open and a close are dearer than a `stat`, and an open waits for another process's lease. FUSE does not refresh attributes at `open`. |
| **`statx` with `AT_STATX_FORCE_SYNC`** | Chosen. NFS, CIFS, Ceph and FUSE all take it as an order to ask the server. |

The standard library cannot pass that flag, so a plain `stat` follows, which the fresh cache answers. If `statx` fails, as for an absent file or before Linux 4.11, the file is opened.

**What stays assumed.** The client finds a name in its cache of folders. If a whole folder is exchanged on another machine, this one sees the old folder for up to `acdirmax`,
in every call, as any program there does.
