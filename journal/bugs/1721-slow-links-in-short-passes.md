# 1721: A slow link is missed in short passes

Subsystem: Lost nodes, stragglers and coordinators

Status: partly superseded by [1960](../1960-readers-time-the-links.md)

## The problem

`test_node_slowed_tenfold_while_reading_has_its_work_moved` needs a ratio under 0.5. It reached 0.5 in 10 of 80 runs, five or ten side by side on a busy machine, and in the only run alone on quiet cores.
0.6.0 stayed under 0.42 in ten runs. The job now sends 85 MB where it sent 104, so a pass with the slow link takes about 3 s. Every job committed.

A log of the leader's accounts showed why a pass can end with no verdict. In one of 2.7 s, the slow node was charged 0.34 s as an owner and 0.47 s as a reader.
The median owner had worked for 0.25 s, and `is_behind` adds a margin of 0.67 s. The rest of the pass was nobody's time, probably because a small frame is seen only when it has nearly arrived.

In some runs a healthy owner is judged behind, and then receives about as little as the slow one. Why was not traced.

## Tried

"Judge a reader behind once owners wait for it twice as long as they work", which the next commit takes out. Both ran alternately, twenty runs at a time.

| | Ratio of 0.5 or more | Worst |
|---|---|---|
| As it is | 4 of 40 | 0.62 |
| With that rule | 3 of 40 | 0.55 |

Forty earlier runs with the rule had two such ratios, the worst 0.96. **Wrong guess:** that the margin for readers was the main cause.

Not tried: a smaller margin for all. An estimate from stale reports would then stay with a healthy node for two minutes.

## Kept

An owner is also behind for as long as it has received a tenth less than the median one. Sixteen runs at a time, the ratio then reached 0.5 in 9 of 208, with three variants of that rule that did not differ.
That was not run alternately with the old rule, which had 14 of 120.

## What is left

The test is unchanged, and so still fails about one run in 25. When the whole gang moves in step with the slow link, no owner lags. The time for which a frame waits in a link's queue needs an account.
