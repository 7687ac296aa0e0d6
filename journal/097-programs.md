# 097: Several groupings and tile operations in one exchange

Subsystem: Plans and the planner

**The problem.** A task had one grouping and wrote what its exchange made. A yearly mean beside a monthly maximum, or a quantile of daily means, needs more.

**The choice.** A `Program` wraps ordinary exchanges, so the shuffle learnt only that each output has its own chunk shape. These options were argued, not measured.

- *Several groupings.* Gathering every value and reducing at the owner is the most general, but a mean would send all its input. Merging monthly states
  into years works only for accumulators. Instead a block has a part for each branch, which is the block that it would send alone, so the bits cannot differ.
  The cost: branches get no feedback, and if one is a quantile, each sends its own copy of the values.
- *A second aggregate* runs an ordinary exchange inside the owner, with the array as its only chunk. That copies the array once, and needs no second set of kernels.
- *Covariance* worked only where readers could aggregate. A block of values may now hold two variables, one after the other, so it runs under any budget.

`branches_tile_operations_and_a_join_stay_within_their_costs` measures the allocations against the announced costs.
