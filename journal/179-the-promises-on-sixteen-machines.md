# 179: The promises, checked from outside on sixteen machines

Subsystem: Tests, simulation and outside checks

Kind: measurement

A checker who had only the documents and the binary wrote a harness of their own, and ran it on 7f7e94bb. First 122 requests ran without faults, and agreed with NumPy or xarray.
Every later result was compared with those, byte for byte. The judge caught all 20 errors that were planted to test it.

| Where | Jobs | Faults |
|---|---|---|
| Six nodes on one machine, on a file system and on S3 | 747 | 46 pauses, 56 kills, 25 clean exits, 19 damaged disks |
| 16 one-core VMs, with S3 on another | 670 | 3 machines destroyed, 17 partitions, 7 power losses, 28 pauses, 46 kills, 36 clean exits, 9 damaged disks |
| 16 VMs, each a cluster of two nodes with CLUSTER and DEST on its own disk | 1,807 | 112 power losses |

There was no wrong value, lost commit, false success or broken budget. There were two defects.

## A takeover in 15.7 s, where 10 are promised

The coordinator was cut off from the store, but still answered the nodes. They look at the lease only when their heartbeats fail, so they waited until it stepped down, after three renewals had timed out.

| Option | |
|---|---|
| Step down after 6 s, not 12 | Not built. It would just meet the limit. But every stall of the store would then change the coordinator, and count as its crash. |
| Nodes always watch the lease | Not built. A thousand nodes would poll the store all day. |
| **After 4 s without a renewal, the coordinator says so in its answers** | Chosen. The nodes then watch the lease, and one takes over if it stays unchanged for 3 s. |

Heartbeats go on meanwhile. So if the store is down for all, nothing changes. The simulation has both cases.

## A temporary file that stays

In one DEST of 1,470, a power loss left `contents.json#1`, of 1.6 kB, among the records. `verify` passes, and `delete` removes it.

We left that, and say so in promise 1. A job that ends could remove such files, but cannot tell them from those of a writer that is alive. Their names are reused, so that writer could then link another's half-written file as its record.
Staged chunks do not have that problem, since their slot is aborted before they are swept.

## The second check

It ran on aa0dc59e, with 1,462 jobs and the same kinds of fault, and 166 clean exits of coordinators. Nothing was wrong or lost. The takeover above took 6.7 to 7.1 s in five tries.

In 3 DESTs of 413, four staged files of at most 323 bytes appeared 3 to 25 s after their jobs had ended. Their writers had been cut off from S3, and the requests arrived once the network had healed.
Nothing can recall a request that is on its way, and no later sweep could be known to be the last. Promise 1 now says so. The checker's judge still counts it as a violation.

A third check ran on d3ae52f6, with 1,613 jobs, 37 short cuts from the store, and 63 power losses. It found those two kinds of leftover again, in 4 DESTs of 1,043, and nothing else.
While coordinators kept changing, a few NetCDF requests waited 65 to 85 s to be accepted. Each successor probably plans them again. We left that.

## What the tests found meanwhile

The change to the lease shifted the simulation's timing, and two of its tests failed. We could have shifted it back. Both were real faults instead.

**A short outage left a gang one member.** A read gives up after 0.75 s of retries, and its member was then excluded for the whole attempt. If all had failed, the attempt would have begun again.
But one had been paused during the outage. It made twelve passes alone, and the run took over 450 s.

| Option | |
|---|---|
| Begin again once most members have failed | Not built. If those really cannot read, each new attempt fails too, and so does a job that the rest could have finished. |
| Forgive a member after a while | Not built. A chunk that can never be read would no longer fail the job in time. |
| **The member tries its batch until it can read it, and is then reinstated** | Chosen: 126 s. A second reader saw that a flaky store could make that endless, so it happens at most twice in an attempt. |

**A slow start counted as a loss.** Six declared quantiles on busy cores waited 2.55 times as long as one, above the test's ceiling of 2.4. Our first guess was the uneven split of four shards among three owners.
But among 48 runs, most of the slow ones and none of the fastest had a second routing table before any read. A member whose first inventory came after it had been given shards was taken to have restarted, so the whole attempt read as a repair.

| The longest wait, in 48 runs | Mean | Worst | Runs over 2.1 |
|---|---|---|---|
| Before | 2.08 | 2.55 | 21 |
| Only a real restart counts | 1.95 | 2.31 | 5 |

The test's own 16 runs reach 2.13, so its expected failure stays.

**Open jobs of 0.4.0.** A fix for missing integers had added a field to the stored plan. Open jobs of 0.4.0 were therefore planned again, and one of several stages no longer fitted its DEST.
The field was needed only while planning, where the source's schema is at hand. It is gone, and the plan's format is that of 0.4.0.

**A result that was written to the cache in vain.** On a machine with a load of 100, a test of contained requests read its input again. The files' times showed why:
the result's last records had queued for 1.3 s behind its 1,863 files, and a write was given up after one. Those records now have 5 s. Files keep their second, since each could delay the job.
