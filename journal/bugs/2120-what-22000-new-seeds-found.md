# 2120: What 22,000 new seeds found: a job that never ended, a queued job's poison chunk, and gangs too wide to fit

Subsystem: Slow, silent and unreachable stores

22,000 seeds from 96,000,000 on ran at 808b3e17, in pieces of 50 over all 17 draws. 3,850 had a development build, and the others an optimised one with assertions and overflow checks.
**None gave a wrong answer or lost data. Seven broke another promise.** The fixes of this entry and of [2121](2121-repeats-of-batches-that-wait-for-owners.md) to [2123](../2123-six-quantiles-on-busy-cores.md) are newer than those runs.

| Seed and draw | What happened | Now |
|---|---|---|
| 96004216, lasting-fault | The job never ended | Fixed |
| 96014537, climatologies | Another job's poison chunk crashed nodes until this job failed | Fixed |
| 96007808, splits | Nodes joined, and then none fitted the job | Fixed |
| 96018670, windows | The same error | Passes with that fix, and was not traced |
| 96015806, splits | The same error | The job is now refused when it is submitted again. Open |
| 96016636, concatenations | A healthy owner was excluded | Open |
| 96013348, shared-stores | The same | Passes now, probably by chance |

## A job that never ended

Each of two nodes had room for one of four shards. The slow one was excluded, and its shard went to the other. Then it staged that shard after all.
The receipt ended the heir's ownership, but an owner drops a shard only in an inventory round, and none began until the next pass had found space.

A round for each receipt from a former owner would miss a node that inherits its own shard. So a pass that finds no space begins a round if any member's newest inventory still has a shard.
The seed stopped hanging with an unrelated change, and 1 of 32 seeds of a smaller scenario hung before the fix and none after. So a model of the gang pins it too.

## A queued job's poison chunk

A leader's crash counted only against jobs that were marked as running. But a job behind another reads whenever the node is idle, and this one crashed the only large node before any report.
It was never suspected, so it crashed more than 25 nodes in turn. Crashes now count against every job that the node led.
They fail no job. The price is that an innocent queued job may decode in a child process, or stop precomputing, as an innocent running one may.

## A wider gang needs more room

A wider gang has shorter batches, so a tile has more blocks, each with its overhead. A job that just fitted three nodes of 16 MiB fitted none of six, and 200 KiB more were enough.
Sizing now falls back to the batches of a lone node. The check at submission has no such fallback, and names the memory that would do.

Seed 90400020 with churn was the same effect, and a fault of the simulation: the draw cut batches from 100 inputs to 32 after it had sized the nodes, and the least memory went from 16 to 19 MiB. It now raises the memory to that.

## Healthy owners

Both exclusions came 10 to 15 s after shards had been assigned again, with batches of one input. Neither was traced.
Seed 71500493 of [1961](1961-healthy-owners-that-look-slow.md) excluded a healthy owner again at 808b3e17. It passes now, but no rule for shards was changed, so that is chance.

## After the fixes

25,750 further seeds ran at 7b77da14, and one failed. In 96026476, of the usual draw, a healthy owner is excluded as slow, as in the known issue that 96016636 pins. It was not traced. No seed gave a wrong answer or lost data.
