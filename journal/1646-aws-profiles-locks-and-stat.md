# 1646: AWS profiles, locks and `stat`

Subsystem: Security, permissions and credentials

**Profiles.** `object_store` does not read `~/.aws`, so a user whose `aws s3 ls` worked waited for a machine's role that did not exist.

| Option | |
|---|---|
| AWS's `aws-config` crate | It has roles and SSO, and brings its own HTTP stack. |
| **Read keys, region and endpoint from the two files** | Chosen. A profile that needs more is refused by name, with the command that exports its credentials. |

**Lustre without `flock`** answers ENOSYS. Going on without the lock would let two overwrites mix, so the refusal names the mount option, and `doctor` tries a lock.

**`stat`** is a round trip on Lustre and NFS. A version took a `statx` that refreshes the attributes, and then a `stat`. It is now made of the first, with the same bytes, and long lists are looked up on up to 16 threads.
A thread gets at least 64 files, which was not tuned.
