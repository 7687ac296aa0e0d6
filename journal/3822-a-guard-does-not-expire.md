# 3822: The guard of a stalled deletion does not expire

Subsystem: Deleting and overwriting

**Problem.** [3005](bugs/3005-markers-of-two-deleters.md) left two ways to lose a chunk on S3: a marker that stalls for over 15 minutes, and one that begins to stall after a second deleter has removed its record and was killed before the abort. Both came from one choice. No request tells a stalled marker from an aborted one, and in doubt it counted as aborted.

| Option | |
|---|---|
| A longer limit | Any limit is a guess about a server. |
| Write a guard for every marker, abort, and take the guard back | Safe, but other deleters honour that guard meanwhile and leave markers behind, and each killed deletion costs two more requests. Not built. |
| **Let the record be that guard** | Chosen. It stays until each marker is seen to be aborted, has arrived, or has a lasting guard. |

So a deleter aborts first, guards each marker whose abort found nothing while its file is still there, and removes the record last. Neither the record's age nor the guard's counts any more. That is one pass where there were two, and 30 lines fewer.

**Cost.** A guard is needless if the abort's answer is lost, if its sender is killed before it removes the record, or if a lifecycle rule has aborted the upload. The same bytes are then refused at that key until `delete --force`. The last is the likeliest: an overwrite with the same values that is repeated days after it was killed. Its test now needs that command. 3005 rejected this order for such a guard at one seed of the simulation. I expected to have to allow for that, and counted: none of the 8,000 runs ends with one now, so the test is unchanged. A change of timing may bring such a seed back, and that would be this cost and no fault.

**Tests.** Two in `tests/faults/test_late_steps.py` that were expected to fail, and `the_guard_of_a_stalled_deletion_does_not_expire` in the simulation.
