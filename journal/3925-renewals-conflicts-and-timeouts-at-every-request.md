# 3925: Renewals, conflicts and timeouts at every kind of request

Subsystem: Slow, silent and unreachable stores

**Question.** Do [3920](3920-credentials-are-renewed-under-open-clients.md), [3921](3921-a-409-is-no-lost-race.md) and 3922 hold beyond the requests that their tests strike? A proxy before versitygw classed requests by method, query and key without its numbers. It struck the first of each class in a run, an update, an overwrite, a deletion and an append, for Zarr and Icechunk. Conflicts and timeouts also struck a write to a region.

| Fault | Outcome |
|---|---|
| The keys expire, and their file is empty for 0.15 s | All 10 commands succeed, through 72 to 171 renewals each. |
| 409 on a write, conditional or not | All 12 succeed, through 31 to 138 conflicts each. |
| One write gets no answer | 9 of 137 trials fail, all at a delete marker ([3924](3924-a-receipt-for-each-aborted-marker.md)). Some classes occur only after a conflict, and were not struck. |
| An unknown key, or a wrong secret | The command line fails within a second. |

**Python's own requests** go through obstore, which repeats neither a cut listing nor a write that gets 409. The second said "already exists". `BucketStore` now repeats both four times, in the loop that renews keys. It replaces `RenewingStore`, which only stores with keys in a file had, and which left `delete_dir` out.

## Is a cluster in S3 slower?

The main job through a renewal had taken 82 s with CLUSTER in S3, and 43 s with it in a folder, once each. Three more runs of each, in the order folder, S3, S3, folder, folder, S3, on 32 cores at a load of 120 to 300:

| CLUSTER | Seconds | CPU seconds | Input read |
|---|---|---|---|
| A folder | 129, 102, 77 | 28, 26, 25 | once |
| S3 | 138, 103, 179 | 29, 28, 31 | once |

The same setup varies as much as the two did. Compute threads have a niceness of 10 above their process, and each year has only two owners with one such thread each. In a sample of 8 s, one ran for 0.2 s and waited for a core for all the rest. So the time is set by the machine's other work.
These runs cannot rule out a small cost of S3. That needs a quiet machine.
