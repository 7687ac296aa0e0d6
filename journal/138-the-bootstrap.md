# 138: The bootstrap of TX90p

Subsystem: Reductions, expressions and climate indices

**Problem.** Inside a base period of 30 years, the index needs 30 x 29 sets of 365 percentiles for each cell. xclim computes each set from the start.

**Options.**

| Option | Against it |
|---|---|
| 870 climatologies, in the public API | Far more operators than a plan may have, and as many shuffles |
| A user's function in NumPy | Needs the grant for functions, and a child process |
| **A function of a series, in the engine** | It has to know two conventions for leap days |

**Choice.** The kernel sorts the 150 values of each day once. A replicate swaps at most six of them, so its percentile lies within a few ranks of the plain one. A value outside those
ranks exceeds all replicates or none, which settles most days. For the others, each replicate is a selection from two sorted lists.

It returns the share of the replicates that each day exceeds. So any period is a plain sum, and the years outside the base period use the ordinary `percentile_doy`.
The other 26 indices, and all four conventions of the percentile, are written in the public API.

The counts equal xclim's to 1e-12 on CMIP6 output in three calendars, with missing days, and with values that are rounded so that they tie with their percentile.

**Speed has no clean measurement yet.** xclim takes 0.8 s of processor time for each further cell in a block. The one run of `make bench-indices` was stopped after about 120 s,
before Gridshift had finished 442,368 cells on 32 cores. So it took over 8 ms for each cell, and the guess of 5 was wrong. A debug build took 80 ms, which is a tenth of xclim's time.
The target is a thirtieth. Since then, a second and narrower pair of bounds for each year skips more replicates; with it a debug build took 22 ms. These processor times are of different grids, on a shared machine whose load varied, so they settle nothing.

**Tiles of whole series** were sized as those of a join, at 256 bytes an element, where they hold about 40. They are now sized at 64. A running sum over 45 hourly years of ERA5
still has tiles of only 3 x 3 cells, and its plan asks one node for 16 GiB. Cutting a series, with a carry or a halo, would mend that, and is not built.
