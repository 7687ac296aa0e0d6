# 123. Caching the index of a file set

## The problem

Every plan read the header of every file (journal 104). In Python that happens several times for one request: for `source`, for each schema, and for the job.
A GRIB file is worse, since each message has a header.

## Options

| Where | |
|---|---|
| Beside the files, as cfgrib does | Archives are read-only, and a user could forge another's index. |
| In CLUSTER | `describe` and `plan` have no cluster, and a local run's lasts for one job. |
| **In the cache folder of the account that plans** | Chosen. It needs no setting. On a cluster with a shared home, a new coordinator finds it too. |

A file's entry is used only if the file still has its version, which one listing shows. A file that changed in the last two seconds is not cached, since it could change again within its timestamp.

Files are hashed into 64 shards for each folder. So an appended file rewrites one shard, a narrower glob uses the same entries, and a subprocess that runs out of memory keeps
the shards that it has finished. Shards are read in parallel. Attributes and coordinates are kept once for each shard, and decoded once for the whole set.

Ordering files by name and bisecting would read fewer headers the first time. But names need not follow dates, and a file out of order would be a gap that nobody notices.
