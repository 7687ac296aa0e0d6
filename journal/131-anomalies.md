# 131: Anomalies: readers keep the climatology in memory

Subsystem: Plans and the planner

## The problem

`x.groupby("time.month") - clim` is a map of `x` and of `clim` taken at each time's month. A take with repeats says that exactly, and needs no new code.
But a reader then decodes the month's files again for each box, or the planner finds no common boxes and joins at the owners. Either way about twice
the input's bytes of float64 are decoded, for a table of twelve maps.

## Options

| Option | What it costs |
|---|---|
| The plain take | As above. It remains for climatologies that are too large to hold. |
| Reuse the last box's operand | Saves the decoding only within a round. Each box still has the versions of all the month's files, 200 on a global grid, which the leader lists again. |
| Cut sub-shuffles where the key changes | 360 for thirty years, and linked stages may have 64 (journal 093). It does nothing for the hour of the day. |
| Hold the stored array, and gather each box from it | Memory for the climatology. One version for all boxes. |

## The choice

The last. `Operand` already held small broadcast inputs, and `ViewSource` could already gather, so it is a flag on the input. The planner sets it if the
climatology takes at most 128 MiB, and either each element is used at least 64 times or the stage would otherwise be a join.

The memory is charged to every batch that is being read, though they share it. That is safe, but under a tight budget fewer batches run at once.

## What the simulation found

Five of its first 150 seeds did not end in time. All stored hourly anomalies, which kept the input's chunks: over a thousand time steps, each with a file for every
small tile, to be staged and published one by one. Unless the request gives a length for time, such tiles are now lengthened to about 1 MiB.
