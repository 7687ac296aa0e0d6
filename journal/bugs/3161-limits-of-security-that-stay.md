# 3161: Limits of security that stay

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs. This supersedes the first table of [2776](2776-limits-of-security-that-stay.md).

**Still open.**

| Row | Why it was left | Expected failure |
|---|---|---|
| S2, results without POSIX ACLs | Mode bits cannot let in one other account, and only root may give files away. Refusing would stop every site that closes its folders by other means. NFSv4's own lists need a server to test on. | `test_without_acls_a_result_is_private` |
| S16, whether a name in a closed folder is a link to a granted one | The nodes follow links on the way to a grant, as sites need for `/home` or `/scratch`, and cannot tell which folders a token's holder may enter. | `test_a_path_through_a_closed_folder_tells_nothing_about_it` |

**No bugs, or beyond repair.**

- **S2, in a bucket.** A token names no principal of the cloud, and current buckets have no lists for single objects. Only the bucket's policy can decide.
- **S8.** Cached data are served only after a check of access that was made since the job's submission. The job could have read them at that moment, so it learns nothing that a faster job would not have. No check can be at the instant of use, and a job without any cache also holds data that were denied since. To stop a job at once, withdraw its grant.
- **S14.** Behind a NAT a node's proof does not fit its connection ([785](785-a-flood-from-a-nodes-address.md)). One that named no connection could be replayed by whoever overhears it. The flood must come from behind the same NAT, where it could as well fill the NAT's table or the link, and it ends no connection that is open.
- **S15** is closed in 2776.
