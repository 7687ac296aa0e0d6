# 3203: Five simulated tests that had been changed, traced

Subsystem: Lost nodes, stragglers and coordinators

[2809](2809-simulated-tests-that-passed-by-chance.md) and [2602](2602-old-and-new-chunks-side-by-side.md) changed five tests after they had failed. Each was now run over many seeds, at 62ac4c49, where it had passed, and at 58c8c93a.

| Test | At 62ac4c49 | At 58c8c93a | Verdict |
|---|---|---|---|
| Slow reads on sixteen nodes | 0 of 20 seeds fail | 3 of 40 | The deadline's rules were the same, and 0 of 20 is likely at that rate. [Fixed](3200-a-slow-read-was-taken-for-no-progress.md), and restored. |
| Damaged statistics | 7 of 300 read over 4.1 times | 3 of 300 | An old bug. Fixed, and restored. |
| The silent source's wording | 0 of 60 had the other error | Some seeds | Fixed, and restored. |
| Six quantiles on busy cores | Up to 2.18 times as long; over 2.1 with 2 of 5 latencies | Up to 2.28; with 4 of 5 | An old cost. **Open.** |
| Runs with several partial updates, of 2,000 | 523 to 558 | 422 to 491 | A cost of a fix. The 2,400 seeds stay. |

**Damaged statistics.** The damage was not the cause. A reader's last blocks waited for one busy owner, while the other members were idle. The leader took that reader for slow,
and had its batches read again, to wait for the same owner. Now the time that the busiest other owner works counts as no delay of a reader that waits for owners. A slow link keeps no owner busy, and is still found.

**The wording.** A job's own deadline and the check for an outage end at the same moment. The second gave only an address. It now says whether that is the source or DEST.

**Six quantiles.** The longest of their waits lies between 25 and 32 s at both commits. The one run that they are compared with takes 14.0 to 15.2 s, so the limit lies inside the noise. In the one run that was read, four shards were shared by three owners,
and the coordinator spent 2.5 s on closing six jobs with one core. Only speed work would gain a margin. No document promises this ratio.

**Updates.** Markers make an update longer, so 15% fewer runs have several that end before another overtakes them. The markers end a wrong answer, and so they stay.
That count is no promise: it shows that the checker has had enough to check. All of the first 2,000 seeds are still checked, and the least count is the same.
