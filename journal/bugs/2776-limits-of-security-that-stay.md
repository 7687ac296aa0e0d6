# 2776: Limits of security and operating that stay

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs. Only those with a test named here were run.

**Still open.**

| Row | Why it was left | Expected failure |
|---|---|---|
| S6, a status page without TLS | Browsers do not trust the cluster's own certificate, and one of the operator's is a new feature. | `test_a_view_key_is_sent_only_over_tls` |
| H5, a function's shared memory and subprocesses | Only a cgroup bounds those, and an unprivileged node seldom may make one. | `test_a_functions_shared_memory_counts_against_its_limit` |
| S2, results without POSIX ACLs | NFSv4's lists need a server to test on. In a bucket only its policy can decide. | none |
| S5, the operator's checkpoints in a bucket | Any cluster must be able to resume them, so their key can hold no secret. Whoever can write that DEST can forge one, and so a cached result. Keeping resumed work out of the cache was not built. | none |
| S10, S11 and S14, delays that one user or a flood can cause | They cost only time, and each fix is a change of scheduling. | none |
| S12, the quota of attachments after a failover | Attachments record no owner. | none |
| S16, whether a name in a closed folder is a link | The nodes must resolve links on the way to a granted folder, and do not know which folders a token's holder may enter. | none |

**No bugs, or beyond repair.**

- **S4.** The key in CLUSTER is how nodes come to trust each other with no other service. A bucket's policy must close it, as the manual says.
- **S15.** A group's id cannot be reused while any member lives. Otherwise all process ids would have to wrap between two consecutive calls, and the new owner would have to lead a group under the same account.
- **X7.** A released version cannot be changed. The manual now warns against going back.
- **X21.** Such a job fails, says so, and is resumed by its command, as the manual says.
- **T11 and T12** are explained in [1720](1720-reused-pids.md) as reused process ids in the tests, the second without proof.
