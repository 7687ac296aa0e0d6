# 135: Selections with gaps: lists, masks and points

Subsystem: Plans and the planner

Status: partly superseded by [1020](1020-one-schema-for-each-array-in-the-planner.md)

**Problem.** A selection was one range of each axis. So summers, 12 UTC, two pressure levels, a list of stations and a box across the
meridian were all refused. Tiles, slices, blocks and receipts all count on ranges.

**Options.** None was timed, since they differ in how much they would touch.

| Option | Against it |
|---|---|
| Regions with gaps, all through the shuffle | Every copy loop and every count changes, and the main job pays for it |
| Read the hull, and mask the rest | Reads 24 times too much for one hour a day, and the result has the wrong shape |
| An index map in the mapped reader | A map decodes, so a rechunk would lose its packing, and dates could not be selected |
| **A dense view below the reader** | A stored chunk is read once for each stretch of the list that lies in it |

**Choice.** A stage sees a dense array. Each of its chunks lies in one stored chunk, and `ViewSource` gathers it from there. Nothing above the
`Source` trait changed. The take is pushed down through maps and the kept axes of aggregates, as a range is. Along a reduced axis or a series, it is
a view of the earlier stage's output.

The same mechanism then gave points (two stored axes along one), new labels, rasters of regions (points, grouped by a key), and the lookup of a
climatology by key. Python resolves indexers by calling xarray's own `sel` on the coordinates, so masks, `method` and `tolerance` mean what they do there.

**What went wrong.**

- Points and regions first got a tile for each time step: 394,488 sub-shuffles for three stations over 45 hourly years. Their tiles are now lengthened in time.
  The simulation then found the same for a plain selection of hours: 3 of 80 seeds did not end in time. So every stage with gaps has longer tiles.
- The cells of a raster in row order would read a tiled chunk once for each of its rows. They are now sorted by chunk, which the plan reports.
  A user's list of stations is not sorted, since its order is that of the result.
- xarray puts the dimension of regions last, wherever latitude was. The random chains found that.

A result with gaps is not served from the cached results that contain it, and precomputed statistics do not apply to it. An identical request is.
