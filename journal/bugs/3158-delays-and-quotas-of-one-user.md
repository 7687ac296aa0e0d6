# 3158: One user could delay others, and pass the quota of attachments

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, S10 to S12.

| Row | How it showed | Fix | Test |
|---|---|---|---|
| S10 | By reading: nodes on which one object hung kept all jobs off that store for ten minutes, also if the object was a user's own. | An object that a user may have written is probed only for its own job. The folders are still probed for all. | None: it needs nodes that hang in different ways for minutes. |
| S11 | Eight users whose sources hung took all turns at planning on that store, for a minute each time. | After 10 s a user's request is planned beside them. Each user still has one at a time, and the memory is shared as before. | `test_a_request_is_planned_though_many_users_sources_hang` |
| S12 | A new coordinator knew of no attachments, so each gave every user 4 GiB more. | The sender is recorded beside them. A coordinator lists them once for each user who sends any. | `test_a_new_coordinator_counts_the_attachments_that_a_user_has_sent` |

S11 also says that one user can empty the result cache. That is how a cache with least-recently-used eviction works, and nothing promises that a result stays: the folder may be deleted at any time. Precomputed statistics have a space of their own.
