# 4220: One object answers for an archive, and other checks of access take turns

Subsystem: Caches and reuse

Refines [1443](1443-cheap-checks-of-access.md).

**Problem.** A cached answer asks the store for one byte of every input object. Behind S3's 5,500 requests a second, a review timed ten repeats of two hourly years at 64 s, with 33,000 requests each for 17,544 objects.
Each node got its whole share in one call, which timed out after 16 s, and the leader then asked again. The checks also went around the store's gate and its request window, so they took the store from whichever job was first.

## Options

| Option | |
|---|---|
| Let a check hold for five minutes, also for later jobs | A job that is submitted after a denial would get the data. It weakens promise 14 for everybody. |
| Check a sample | It misses the one denied chunk, and nobody has agreed to that. |
| Take the planner's reads of metadata as the one object | It costs nothing, but references may point elsewhere, and a policy may deny only a variable's chunks. |
| **The operator declares uniform access** | Chosen. Only the operator can know it. |
| **Otherwise: a work queue of groups, the job's turn, and one check at a time for the same inputs** | Chosen too. |

## Uniform access

The decision is made for each key, in `ObjectReader::check_readable`, and not for a task. A table of references in a uniform archive may point out of it, and a formula may read two archives. Their other objects are still checked one by one.
An absent object proves nothing, since S3 answers 404 to whoever may list. So the search doubles until an object is served.

A job records the archives that were uniform when it was submitted. A copy in the scheduler, which each submission would refresh, has a race: a slow submission could bring back a grant that was withdrawn.
An attempt with uniform access confirms nothing for other jobs, which may have been submitted after it was withdrawn.

At first each member checked one object before its first hit in the local cache. That was 17 requests for two years on eight nodes. Now the leader checks before it gives out the versions, without which no hit is used: 2.

I nearly skipped the check for a source that is a file. A Kerchunk file on a disk can point into a bucket, so that would have been a leak. The location of a source decides only who checks.

## Without it

- Nodes take groups of at most 256 inputs from one queue, the one that copies use for shards. A timeout repeats one group at most.
- The requests pass the priority gate and the request window, as reads do. That retires the semaphore for each store and three constants.
- A copy waits while another asks about the same inputs, and lends it its priority. The next check then holds for all that have waited. So any number of simultaneous repeats, or of stripes, cost at most two checks.

The measurements are in [4221](4221-lookups-that-begin-after-the-call-are-shared.md).
