# 2110: A reader had an entry for each tile of each batch, outside its budget

Subsystem: Plans and the planner

## The problem

On 600 nodes of one machine, the start of a p90 of the full archive took over 32 GB ([2060](2060-a-wide-gang-on-one-machine.md)). That archive has only metadata, so the first read ends the job.

Sixty nodes show which job it was: two years took 25 MB a node, and 45 years took 70. `heaptrack` on one member of the long job gave, of 51 MB:

| | MB |
|---|---|
| The list of the 134,144 tiles that a batch sends to, with a vector of inputs for each | 38 |
| The order of the 394,488 inputs, and the range of each batch | 12 |
| All else, with its connections | under 1 |

An owner also takes about 2 kB for each of its own tiles. A reader made that list for each batch that it had in memory, and reserved nothing for it. For series of 10 x 10, with 2.5 million tiles, a node took up to 536 MB.

**Wrong guesses.** It was not the chunks of 1 GB, whose buffers are mapped but not yet touched, nor connections between pairs of nodes, which open with the first frame.
The tiles' schedules of bounds take about 2.5 core-seconds for the whole gang, so they stay. The 20 nodes that had not read after 60 s did so after 5 s here, before any change.

## The changes

- **A batch has runs of tiles.** A run is consecutive tiles with the same inputs and the same owner. Inputs with the same box of tiles are walked once, and not once each.
  Only a long batch, whose partial results are reserved, still keeps something for each tile. Blocks leave in the same order as before.
- **A batch is one `u32`,** its start, in place of a range of two `usize`. That is about 6 MB of the saving.
- **Sets of batches share their full pages,** and a union or an intersection skips equal pages. A leader has a set from each owner. Those of 20 owners took 3.3 MB, so 600 would have taken 100.

They were built together, so the share of each comes from the profile and from the types' sizes.

**Option not built:** to reserve the old list. That keeps the budget, but raises the least memory of every job with many tiles.

## Results

Anonymous memory of all nodes at its sampled peak, and their processor time until the job ends. Each is a single run on a busy machine.

| 60 nodes | Before | After |
|---|---|---|
| Two years | 1.5 GB, 12.8 core-seconds | 0.3 GB, 5.6 |
| 45 years | 4.4 GB, 31.5 | 0.8 GB, 14.2 |

On 600 nodes and 16 cores, two years reach a read in 1.7 s and 1.9 GB, and 45 years in 6.2 to 6.9 s and 5.2 GB. No leader was lost, and no member was called silent.

A job that ends at its first read could hide what later readers take. So a preloaded library made every `open` of a chunk hang, until 599 nodes each held two batches.
A member then had 9 MB, against 72 before (on 150 nodes), and no node had over 92. Then 150 nodes were killed. The same leader assigned their shards again.

**What failed.** I first held the chunks with one file lease. Its 1,200 waiters kept all 16 cores busy, which a profile on 100 nodes traced to the kernel's `__break_lease`. On those starved cores, the kills did cost a leader.

## The queue, measured again

Six nodes on eight cores. A job of two years waited for 1 or 2 years of others behind 120 long jobs; the target is 6.
With 2,041 jobs open it waited for 1 to 3, took 0.7 s, and was right in the 80 cells that were checked. A submission then took 0.4 s, and none took over 0.7.
That needs a coordinator of 2 GiB. One of 1 GiB refused further jobs at about 1,560, by the limit on the memory of plans.

## Not done

- Nothing here runs past the first read at full size, which needs a chunk of 1 GB on each node.
- A reader still takes a step for each tile of a batch, as it must to write their blocks.
- Each member keeps 12 bytes for each input, which is reserved. An inventory still travels as a bitmap, of about 75 kB for 45 years.
