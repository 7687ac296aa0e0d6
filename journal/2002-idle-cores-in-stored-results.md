# 2002: Idle cores in stored results, and in a rechunk

Subsystem: The shuffle, and its speed

The runs are on 0.9 GB and eight cores of their own, in an overloaded machine, alternately, without link-time optimisation.

## Commits that were too small

A stage that reads an earlier one was cut into 24 sub-shuffles, however small. For anomalies each had 73 tiles, and 73 is prime, so its only possible shard was the whole. Two cores compressed, and the others waited.
A large map that no later stage reads is now merged like any other map. Plans for updates keep their years.

A mean of three hours committed after each 64 MB that it wrote, for which it had read 48. A commit now also reads 128 to 256 MB.

| Seconds | Before | After |
|---|---|---|
| Anomalies (the first change) | 2.06, 1.84, 1.94 | 1.37, 1.42, 1.46 |
| Mean of three hours (the second) | 0.93, 1.17, 1.63 | 1.00, 0.89, 1.49 |
| Mean over levels (the second) | 0.66, 0.63, 0.62 | 0.57, 0.57, 0.55 |

The second change was timed before its length was rounded to a power of two, and its gain on three hours is within the noise here.

## Readers queued behind one page fault

While a rechunk read into fresh memory, only 2.3 of eight cores were busy, nearly all in clearing pages. A tile takes a new run under its lock. All tiles need one at about the same time, and all threads visited them
in one order, so they followed whichever was faulting. On a single node without feedback, each batch now begins with another tile.

Where pages are cheap, that gains nothing: 0.67 and 0.68 s before, and 0.63 to 0.72 after. After a pause of 12 s this virtual machine has mostly given its free pages back. Then it took 3.21, 0.65 and 2.25 s before,
and 1.15, 0.80 and 1.40 s after. The slow runs had 2.6 and 3.3 busy cores before, and 4.1 and 4.3 after. How many pages were cold varied, so that is weak evidence.

## Sizing

`max_tiles_of_consecutive` looked at every input, dozens of times for each sizing. That was 60% of the 38 ms of planning a daily mean, which a run does twice. It now bisects. That was not timed by itself.

## What a job still costs

Of 0.68 s for `t2m - 273.15`, 0.10 pass before the first read: 0.04 to check the request and start a node, and 0.05 to plan it in the sandbox and claim DEST. After the last commit come the last look at the source,
0.04 for the node to free its memory, and 0.02 to open the result. A node that stays up between jobs would save half of that. It was not built.
