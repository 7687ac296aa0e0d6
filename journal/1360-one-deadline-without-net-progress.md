# 1360: One deadline without net progress replaces the retry budget

Subsystem: Lost nodes, stragglers and coordinators

Status: partly superseded by [1940](1940-a-gain-is-measured-against-the-last-minute.md)

**The problem.** The retry budget counted losses. Thirteen lost leaders failed a healthy job, while clean restarts that kept nothing never failed one.
It had three accounts, two exemptions and a refund, beside a second deadline for silence and a rule that kept suspect jobs off the coordinator.

**The choice.** One sum of wasted time in the job's record. A new high-water mark clears it, and at 110 s the job fails. Silence adds to it. So does the time between
two setbacks, if the job got no further than before one of the last four.

| Option, weighed and not built | Why not |
|---|---|
| Wall time since the high-water mark last rose | A job of an hour that loses everything at 90% needs 54 minutes to pass its mark. A job that waits its turn does not move at all. |
| The same, plus the time that the lost work had taken | Wrong once the cluster has shrunk, or when another sub-shuffle has just committed. |
| The high-water mark of what survives each loss | A new leader reports zero until its members have reported, so this is nearly always zero. |
| Compare with the last setback only | With noise, every second hopeless round counts as a gain, which doubles the time to fail. |

A lost node wastes at most 15 s, so that two losses an hour apart fail nothing. Giving up wastes at least 9 s, so a denial is not retried for two minutes.
Those two numbers are what is left of counting. Nodes that go within 2 s are one setback; otherwise a rack would push every real peak out of the last four.

**What went wrong.**

- In the simulation, a job whose nodes were all killed every 15 s did not fail in 16 rounds. Two things were mended together. The simulated bucket stamped records with real time,
  so a job did not age between coordinators. And the mark was saved in steps of 5%, so a new coordinator could take the unsaved rest for new progress.
  It is now saved at growing intervals after a setback. That job fails within three minutes, on one node and on three.
- I expected `a_healthy_job_outlives_thirty_coordinators` to pass unchanged. Its job needs 800 s, and loses one of two or three nodes every few seconds. It failed after 116 or 117 s.
  On five nodes the thirty kills take 62 s, and it outlives them. Thirteen kills of its leaders no longer fail a job.
- A store that answers with errors is now tried for longer than four times. Three jobs took turns at such a DEST, and the first failed after 258 s (seed 51000162 with a lasting fault).
  Giving up now schedules the check for an outage, as silence did. And no try begins in the last 15 s, since the test of a lost DEST on real nodes took 165 s.
- I took that for a job which keeps nothing, and narrowed the test. But it failed on 16 nodes too, with a progress of exactly 0: that was counted by whole rounds, and on this store no round ends in two minutes.
  Now the source's replies count too, for the members that are left, and the test has its case of three nodes again. On two nodes the job really keeps nothing, and may fail. Replies from DEST do not count, since they would hide a silent source.
- **Left open.** A hopeless round that happens to get further than all before it clears the waste. So where rounds differ by chance, a job can take more than three minutes to fail.
- A job that kills nodes in some way that [a child process](1361-decoding-in-a-child-process.md) does not catch now does so for 110 s, and no longer 13 times.

**`ExpiredToken`** comes with status 400, and was taken for an outage. It is now a denial with advice of its own. The answer to a HEAD request has no error code.
Sending that request again as a GET failed, since the signature covers the method. So a 400 for a HEAD with a session token is taken to mean the same.

Supersedes the retry budget of 045, and 740, 749, 756, 802 and 959.
