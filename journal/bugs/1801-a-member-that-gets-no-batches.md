# 1801: A member that gets no batches

Subsystem: Lost nodes, stragglers and coordinators

**The problem.** Of two nodes that joined a small job late, one read nothing in 12 of 30 runs ([1660](../1660-changed-tests-read-again.md)).

**The guess was wrong.** The scheduler was suspected of adding the node only to a year that was nearly read. The logs show it in the next year's gang too, with a third of the shards.
It was the leader's check for a backlog ([080](../080-one-straggler-rule.md)) that gave it nothing.

That check compares each member's lag at its own last report: the batches that are assigned and have not reached it. At the start every lag grows with each batch that is handed out.
Three members asked in turn, and had lags of 0, 5 and 10 against a limit of 6.5. An idle member asks again only every 222 ms, and the year was read in about 550.
In one traced run it was refused at three such turns, until half of the year was gone. Any member could be struck, not only a newcomer.

| Option | |
|---|---|
| Leave the batches that are being read out of the lag | Tried: the first lags were all 0 in five runs, where four of five had refused a member. But a member that asks late can still be refused, and it changes flow control in wide gangs, which was not measured. |
| Never refuse a member with nothing in hand | Not built. A slow owner would get a full hand each time that it has emptied one. |
| Never refuse a member its first batches | Changes only the start. The test passed 40 of 40 runs on a busy machine. |

**Still open.** The last option makes the simulated `two_years_take_hardly_longer_beside_thirty_and_the_store_stays_busy` fail: in its third case the store is 0.944 busy, and must be 0.95.
That looks like chance. Seeds 0 to 3 give 0.944, 0.966, 0.965 and 0.961 with it, and 0.963, 0.953, 0.965 and 0.958 without. The store's idle 4% there must be found first.
