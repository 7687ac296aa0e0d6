# 902: A review of the checkers: a livelock that escaped the time limit

Subsystem: Tests, simulation and outside checks

Kind: measurement

**One livelock escaped the limit of [801](801-a-limit-on-time-without-progress.md).** It argued that a job has only so many steps, and that a failure needs a cause.
But a changed chunk excuses failures until DEST is wiped, and each new job opens a sub-shuffle. A fault that failed every such job would have kept a sweep running for ever, where the old limit failed the seed.
Now only the first 200 jobs after the last fault make progress. The test is `jobs_that_stage_the_same_file_for_ever_reach_the_limit`.

**The allowance of reads is bounded by the request,** and for jobs without formulas it is at most half of the first limit, which was four passes for each user.
It is above that only for a job with three operands or more, and above the later eight passes from five on. It is the largest of any source, so such a job raises it for the others of its run.

**The event `batch_paused` could be missed** ([803](803-tests-that-were-loosened.md)). A batch also pauses when the priority gate closes, which can be before the other job asks for a core.
Its test would then have waited in vain. The event now covers both.

**The two seeds of [178](178-two-hundred-thousand-seeds.md) whose causes remain break no promise.** They fail checks that ask for more than the documents do.

- 12707616: a task that still runs keeps its memory. Promise 7 sets a time only for spill, and its budget needs that reservation.
- 12407467: a busy node is taken for a straggler. The [rule](../docs/architecture.md#a-slow-node) allows a wrong guess, and bounds its cost.
