# 1961: Healthy owners looked slow: a small node, a shared core and a pause

Subsystem: Lost nodes, stragglers and coordinators

Two new seeds excluded a healthy node, and one test had failed once. The rule for owners that are left behind ([1700](../1700-the-tail-of-a-wide-gang.md)) was suspected of all three.
**That guess was right for one.** All times here are simulated.

## A small node (seed 71000933)

A node with one core owned one shard, beside four nodes with four cores and three or four shards. Every owner takes a frame for every batch, and the simulation charges for each frame. So it really received at 45% of the others' pace.

| | The job ends after | False alarm |
|---|---|---|
| As it was: exclude it | 79 s | yes |
| Excuse a node for its fewer cores | 122 s | no |
| Every owner that is left behind gives up its shards, and stays a member | under 100 s | no |
| **Only one with fewer cores than most does so** | under 100 s | no |

The third option was meant to save the reads of a slow machine. Among 24 nodes it read 9,016 chunks, exactly as with exclusion, probably because the slow node's log came so late that its batches were repeated.
So equal machines are still excluded, as was measured on 255. The small node gets no more shards or batches, and no warning names it.

## A shared core (seed 71500493, with a shared source)

This was the older rule for late shards. One of two owners shared its only core with another sub-shuffle of the same job, and its wait for that core counted as its own slowness. [Journal 080](../080-one-straggler-rule.md) had left that open.
Members now report how many attempts their node is in, and an owner's delay is divided by its excess over the median.

## An owner that has stood still

A healthy owner stands still for 6 to 12 s while it makes bounds. If that happens early, it needs as long again to reach half of the median's input, and all that time counted towards the 12 s.
Now only the time until its shortfall last grew counts. An owner that receives at 43% is still excluded after 13 s, and one that stands still for 12 s never is.

Only a unit test shows that. A simulated test was tried and removed: a task that begins in a slow spell stays slow, so a spell of 10 s stopped the owner for about 16.

## Slow owners in the simulation

A year's 90th percentile on 24 nodes with logs, one of them ten times slower. Single seeds, before the changes above:

| | 90th percentile | Rechunk |
|---|---|---|
| No fault | 41 s | not run |
| With the rule for owners that are left behind | 48 s | 32 s |
| Without it | 86 s | 105 s |

So that rule stays, and the first column is now a test.

Not built: making it a case of the rule for late shards, which weighs a delay against the cost of a replay. At full size there are 946 shards, so on 600 machines an owner has one or two, and that cost would never be reached.

## A member that was reinstated after five outages

`a_member_is_reinstated_only_twice_in_one_attempt` assumed that each outage of 3 s fails a read. It does not if the node has no read under way. In one of 128 seeds (51) the node got shards after five outages, most of which seem to have missed its reads.
The seed that failed earlier was not recorded, so that it failed for this reason is inferred. The test now counts the failures: none may follow the third, and no shards either.
