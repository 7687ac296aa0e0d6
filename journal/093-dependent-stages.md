# 093: Jobs of several stages, and where their intermediate results are stored

Subsystem: Plans and the planner

## The problem

`(x > x.quantile(0.9, "time")).resample(time="YS").sum()` cannot be one shuffle. The quantile must be stored, must survive the loss of
every node, and must be read by readers that did not compute it.

## Where the intermediate result lies

| Option | Against it |
|---|---|
| On the nodes' disks | Lost with a node, and then the whole archive is read again. |
| In the cluster's result cache | It may be evicted, is limited in size, and is off with `--no-reuse`. |
| As an ordinary Zarr array in DEST | Users would see it. Its versions would be ETags, so a file that was replaced *before* the later stage began would pass. Tiles of 365 and 366 days need a rectilinear grid. |
| **As files without metadata under `__gridshift/intermediate/`** | A reader of its own, of about 300 lines. |

The last is committed by the same manifests as any output, so resuming, fencing and caching needed no change. Publishing and `verify` only
had to accept that such a file is gone once the result is complete.

**A file's version is its checksum.** Readers hash what they decode, the leader lists the manifests' checksums, and `seal` already compares
the two. That catches stale, damaged and swapped files with no new message. The price is that a file is read whole, so an input chunk is a
shard and not a tile. The owner of DEST can forge a file together with its manifest. That spoils only their own result, because no task with an
intermediate input is cached.

## Waiting

The backlog keeps its one cursor. A sub-shuffle whose inputs are not committed is set aside with the index of the last one that it lacks, and
is looked at again when that commits. A cursor for each stage would have been simpler, but 2020 would then wait behind a slow 2019.

## A wrong answer that the first version had

In af3d01c, a chunk of `x` could be replaced after stage 0 had committed and before stage 1 began. Both stages passed their own checks. The
result then compared the new chunk with the quantile of the old one: the answer for no state of the source. It was found while teaching the
simulation's oracle about stages, since that knows one result for each version of the source.

| Fix | Against it |
|---|---|
| Check stage 0's inputs again when the job ends | Every manifest is there by then, so `verify` and `gridshift.open` would accept the result of a job that failed. |
| Store each chunk's version with stage 0's output, and compare the common ones | Exact and linear, but a new file format. A stage with a map has versions of boxes, and the two stages' boxes differ. |
| **The later leader checks the earlier sub-shuffles' digests, as a resume does** | Each of its sub-shuffles lists all the inputs that it depends on. |

The check runs between the leader's two looks at its own inputs, and only if two stages on the way to a result read the same variable. Its
cost is a product of two numbers of sub-shuffles. `x - x.mean("time")` in hourly chunks would have had 8,760 a year, each listing 8,760 chunks.
So a stage that writes or reads an intermediate output is cut into at most 64, which still leaves one for each year of a 45-year archive. (Small stages now have fewer: [journal 160](160-idle-cores-in-climatologies.md).)
The exception is a result with a Zarr group for each period, which needs a sub-shuffle for each.

At first only a stage that writes a result made this check. In seeds 1600649 and 1600668 of `--draw=formulas`, a stage in the middle then
committed an intermediate output from the new chunk and an output of the old one. No result was wrong, since the last stage saw the change and
failed the job. But the job did all its other work first, and the oracle has no bytes to compare such an output with. Now every dependent stage
checks. That costs a stage in the middle the listings that it would make if it wrote a result, which has not been timed.

## What the simulation found

It draws random graphs, runs them under faults, and compares them with a naive evaluation. No value was wrong, but two things were.

- A job was accepted and then failed for lack of memory. The estimate has no DEST, and took intermediate files for local ones, which need no
  buffer for fetching. It now assumes the larger need.
- Three of 300 seeds did not end in time, each on one slow core. Their dependent stages reduced by day, and so had a tile and a file for each day.
  Such a stage now puts a month into a tile, unless the plan asks for other chunks.
