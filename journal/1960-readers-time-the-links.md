# 1960: Readers report their slowest link

Subsystem: Lost nodes, stragglers and coordinators

## The problem

`test_node_slowed_tenfold_while_reading_has_its_work_moved` needs a ratio under 0.5, and failed about one run in 25 ([1721](bugs/1721-slow-links-in-short-passes.md)). On a busy machine it failed far more often. Logs of failed runs showed two kinds.

- **No verdict.** The slow node kept its full share through four years in a row. An owner can time a frame only from its header, and a small frame probably leaves the link's queue all at once. So the wait was nobody's time.
- **A wrong verdict.** The slow node led a gang, read, and owned nothing. A healthy owner was judged behind, got no shards in the next four years, and lost one to the slow node.
  Either its reports came late, so that it seemed to lag by a tenth, or the slow reader's frames counted as its work. Which was not traced, and both rules are gone.

## Options

| | |
|---|---|
| A smaller margin in `is_behind` | Not built. The signal was 0.34 s of a wait of 2.7 s, and reports are 0.67 s apart. So the fault is in the signal. |
| Frames carry the time of the previous round trip | Not built. The owner would know its own time, and not which end is slow. |
| Every reader reports the time of every link | Not built. The leader's work would grow with the square of the gang. |
| **Every reader reports its slowest link, and by how much that exceeds its median one** | Chosen. |

A reader's links all share its own end, so a slow reader accuses nobody by much, and every healthy reader names the same owner. A link that is slow only outwards shows too, since acknowledgements wait in it.
[Journal 185](185-whose-link-is-slow.md) rejected round trips because every reader would look busy. Only the median link counts as busy time, and one slow owner does not raise that.

The wait lowers a node's share and withholds batches. It never moves shards. It is not added to the owner's busy time, so where the cores are the limit it changes nothing.

Three rules went: the owners' split of each lone frame between its two ends, their vote on the slowest reader, and the rule for an owner that lags by a tenth.
Arriving frames now count as work only while those of two readers overlap.

## Results

Development builds, alternately in sets of 40 runs, ten at a time, at a load of 60 to 200 on 24 cores. The test is unchanged.

| | Ratio of 0.5 or more | Worst |
|---|---|---|
| Before | 16 of 160 | 0.75 |
| **After** | **0 of 160** | 0.41 |

With three or four equal, full links, twelve jobs had 61 verdicts that an owner was behind, and now have 2. Nobody was excluded and nothing was read twice, before or after.
The six medians took 14 to 18 s, and now 11 to 20. The six rechunks took 21 to 25 s, and now 20 to 27.

## What is left

A reader needs two other owners to compare, so in a gang of two no link is judged. Of two equally slow links, the readers may name different ones, and then neither is judged by this rule.
