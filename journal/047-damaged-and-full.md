# 047: A CLUSTER folder that is damaged, full, or without nodes

Subsystem: Lost nodes, stragglers and coordinators

Status: partly superseded by [077](077-one-account-for-each-volume.md), [1191](1191-what-an-upgrade-keeps.md)

**Problems,** from an outside check of 60cf308:

- One empty file in `jobs/` hung the cluster. Recovery was retried as a whole and for ever, while the lease was renewed.
  Clients hung too, since every "ask again" reset their `--patience`.
- An empty newest lease stopped all elections.
- On a 16 MiB volume the cache took the last block. Then no lease could be written, so nobody coordinated, and nobody evicted.
- A job that killed every node could not be cancelled, since that took a node.

Only the designs below were built.

## Damage, or a store that fails

The first cause was one error type for both. Now bytes that the store returns twice, and that are no record, are
`Unreadable`: a copy goes to `damaged/`, and the cluster goes on. An error of the store never costs a job. But it may
last, as for one file on a bad sector, so each job is recovered by itself, and after two silences in the background.

An unreadable lease is never removed, because its term could then be created a second time. Its term is in its name,
and the listing shows whether it changes. So the usual election works without its content: wait until it stands still, and
create the next term by put-if-absent. A holder that lives overwrites the damage within half a second.

The DEST of a job with a damaged record cannot be fenced, since nothing else names it. Its failure says so.

## Patience

A coordinator that is not ready now answers `Unavailable`, which does not reset a client's patience. `Pending` resets it only
for a submission: to give up while a job is being planned would leave that job running unwatched.

## Cancelling without nodes

The operator's client takes the coordinator's three steps: `closing/`, the fence in DEST, `ended/`. They were already safe
for two coordinators. To write only `closing/` would not keep promise 10, since a paused leader could wake and commit.
Coordinators list `closing/` when they start and every half silence, so one that was only paused agrees within that time.

A first version gave up when the client could not fence DEST. `test_zombie_leaves_a_new_job_in_the_same_dest_alone` showed that
to be wrong: a takeover can take over 5 s, and the nodes may reach a DEST that the client cannot. Now it goes on asking.

## A full volume

`statvfs` before each write to the cache keeps a tenth of the volume free, up to 1 GiB. It cannot see a quota. So any
write to CLUSTER that finds no room also evicts the older half of the cache, which takes no space and no coordinator.
On the 16 MiB volume, all three jobs now commit, and left 7.0 and 5.8 MiB in the cache in two runs.

A real quota was not tried: `EDQUOT` takes the path of `ENOSPC`, which is tested on a small tmpfs. A full S3 bucket has
no standard error, and is not recognised.
