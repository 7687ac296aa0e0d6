# 211: The NFS mount options that fencing needs

Subsystem: Committing and verifying Zarr results

Status: partly superseded by [664](664-nodes-check-nfs.md)

**How it showed.** By reading: [006](../006-commit.md) assumed `lookupcache=positive` and short attribute caching, and no page said so (K1).

**Cause.** An NFS client may remember that a name was absent, and so miss a fence.

**What changed.** The deployment guide names the options, and `doctor` fails without the first. Nodes check it too since [664](664-nodes-check-nfs.md), and the protocol is unchanged. There was no NFS to try it on.

**Test.** `nfs_must_not_cache_absent_names`, on a table of mounts.
