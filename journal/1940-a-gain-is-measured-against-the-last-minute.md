# 1940: The deadline measures a job's gain against the last minute, and a lost try gains nothing

Subsystem: Lost nodes, stragglers and coordinators

Refines [1360](1360-one-deadline-without-net-progress.md), and supersedes "Left as it is" in [1802](bugs/1802-restored-work-counts-as-progress.md).

**The problem.** The deadline judged a job by the peaks of its progress, in two ways: a high-water mark cleared the waste, and a round above the last four added none. Three things went wrong.

- A job that had lost much could not reach its old mark, so each of its bad rounds was added up until it failed.
- A hopeless round that got further than all before it cleared the waste.
- A read counted only as a whole, so on a very slow store nothing seemed to move.

**Peaks alone cannot mend both of the first two.** A job that gains a little in every ninth round has the same peaks, for 250 s, as a hopeless one with one lucky round. So the second needs a fact, and no statistic.

## The choice

1. **The waste is cleared whenever a job gets further than it was in the last minute or so of wasted time.** This retires the high-water mark, the comparison of rounds, and the rule that nodes which go within 2 s are one loss:
   peaks are now kept by time, so a rack cannot push them out.
2. **A job that starts from nothing after a loss has gained nothing,** however far it came. The coordinator knows that as it starts an attempt: there is no checkpoint, no other attempt and no local cache. Nine such tries, or 135 s of short ones, fail the job.
3. **A read counts in part while it arrives,** from files too. That count replaces the gate's count of replies.

2,000 trials of each rule, on a model of the deadline. The gaining job loses nearly all, and then gains 1 in each round, plus noise. The hovering job keeps some work, and its peaks are pure noise, every 14 s.

| Rule | Gaining jobs that fail, with a noise of 2; 4; 8 | A hovering job fails after (median; 95%) |
|---|---|---|
| Before | 99.9%; 100%; 100% | 224 s; 406 s |
| Also clear once four rounds are above the four before ([1802](bugs/1802-restored-work-counts-as-progress.md)) | 0; 1.9%; 63% | 224 s; 434 s |
| **Further than in the last minute** | 0; 0.7%; 9.4% | 308 s; 896 s |

So the choice has a price: a job that hovers fails later than it did. Failing a job that gains loses its work, and failing a hopeless one late loses only time. Hovering stays a known issue.
A job that keeps nothing is the common hopeless case, and now fails within three minutes whatever its luck, even if each try gets further than the last.

| Weighed and not built | Why not |
|---|---|
| Measure what survives each loss | It has no noise. But a new leader, a new coordinator and a restore each report 0 for a moment, and one such report in each round would fail a job that gains. |
| A level counts once two rounds in a row have reached it | It mends one lucky round, and not noise: such records come as often as the others. |
| A job must keep a twentieth of what it reads | Lost members take their counts with them, and any such share fails some job that would end. |

**A wrong guess.** I expected the shorter memory to make 1802's rule needless, that delivered work counts as fetched. Its test failed at once: a restart of all nodes is two setbacks, the loss and the takeover, so a job has only four allocations.
That rule stays, and each read adds a hundredth beside it.

## Two nodes under thirty kills of the coordinator

This is unchanged, and no rule should change it. Each node lives for 15 s, in which it fetches under 20 of 2,000 chunks and finishes no batch. So there is nothing that a log or a checkpoint could keep, for nearly four minutes.
0.6.0 finished only because the kills stopped, and would have gone on for ever otherwise. The same job on three nodes gains, and ends.
