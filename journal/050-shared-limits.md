# 050: Limits that users share, and two equal requests for one DEST

Subsystem: Scheduling and sharing a cluster

## The problem

Ten tokens could lock everybody out. The coordinator kept every reply to a submission for 20 s, in one table of 2,000 entries, and
refused all callers when that was full. Refused submissions filled it too, and so did the operator's own burst of tiny jobs.

And Ctrl-C in one of two identical requests cancelled the job that both followed. If the second named DEST through a symbolic link,
it was not seen to be identical, claimed DEST anew, and so failed the first.

## Every limit that callers share

| Limit | Before | Now |
|---|---|---|
| Submissions being checked | 200 in 20 s for a user, 2,000 in all; then refused | 8 at a time for a user, 256 for the operator; the rest wait in their calls |
| Replies kept | in the same table | 128 KiB for each caller, oldest out |
| Planning | 8 slots for all, one for each user | the same, and the operator has 8 of its own |
| Open jobs, and their plans' memory | ten users could take all jobs, and two all memory | half is reserved, in equal parts |
| Endings in `status`, in CLUSTER, and their maps | the last 50, 1,000 and 20 | as many, but the user with the most loses their oldest |
| Connections, calls | whoever holds most loses their oldest; 64 calls for each user | unchanged |

For open jobs we considered a dynamic threshold, as in network switches: a user may hold as much as is still free. It needs no list of users,
but each flooding user halves what is left, so after ten a 4 MiB quota has no room for one plan of 16 KiB. The policy already lists who may write,
so each of those gets a part. That was decided by this arithmetic; only the second was built.

A burst of 3,000 tiny jobs from the operator, 24 at a time, now all commit. That took 54 s on a busy machine, which is too slow to have met the old limit.

To trim the endings in CLUSTER, the coordinator reads each for its user, once a minute and only while there are too many. Remembering
those users instead made it hold 75 KB more after 2,000 jobs than after 500, which the simulation's test of memory refused.

Left as they are: eight users whose sources hang can delay other users' planning, in turn, until their child processes time out. One user can
empty the result cache, which costs only time. The operator is trusted, and may use the users' parts.

## Two requests, one job

A job now lists the submissions that want it, in its record, so that a new coordinator knows them (`subscribers.rs`). Ctrl-C withdraws one, and the
last one cancels the job. A client that is killed never withdraws, so a job errs towards running. The alternative, not built, was for the other
clients to submit again after an interrupt. That loses the sub-shuffles under way, and a detached request has no client to do it.

Jobs are matched by DEST with its links resolved. The hash of a request no longer says whether its source is confined, so the operator and a
user can join or resume each other's request. It still has the source's path as the job was given it, so a source that the operator names through
a link makes another request, which is refused.
