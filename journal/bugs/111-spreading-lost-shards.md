# 111: A lost owner's shards all went to one node

Subsystem: Lost nodes, stragglers and coordinators

## The problem

The full-size job took 241 s on 254 one-core VMs, and **308 s** with one of them destroyed after 125 s. For the 80 s after the loss, one host received
5.6 GB and was never idle. The others of its gang received 0.1 GB each, and were mostly idle.

That host had stopped receiving tiles about 40 s into the job, and 0.7 TB had been read twice. So its leader had probably taken it for silent
and moved its shards, though the logs at that level do not say. It then owned nothing. Shards go to the member that would finish soonest, and so it got all that were lost.
A spare node that joins a gang in place of a lost one can be in the same position.

## Options

| | |
|---|---|
| Equal totals, as before | Right at the start of a pass. But a lost shard must first catch up with all that was read, and the gang waits for that. |
| Ignore what members own | Not built. Every loss would go to the same first members. |
| **A member counts as owning at least the mean (3d0b34a9)** | Each lost shard goes to another member, and those with least come first. Nothing changes at the start of a pass. |

With that, a run on 252 of the same VMs lost one after 122 s, and took **238 s**. It read 1.19 times its input, and the repair took about 30 s.
That is one run, in which no member seems to have been without shards. So it shows what a loss costs when its shards are spread; only a unit test shows that the rule spreads them.

**Wrong guess:** that the other owners had no scratch left, and the leader had taken the shards as the last resort. A leader receives less than half of what that host did.

## What is left

These cores are the limit, so readers keep no log ([102](../102-replaying-sent-blocks.md)), and the synthetic source makes whole chunks as a compressed one would.
A loss halfway therefore still reads half of one year again. Why a healthy member was dropped is not known.
