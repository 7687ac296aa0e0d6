# 092: Schemas of operators, stages, and the hash by which a job resumes

Subsystem: Plans and the planner

## The problem

Journal 057 made a request a graph of operators, and then flattened it. An independent reading of 238e92f found that lowering computed
stages only to choose an error message, that no operator had a schema for the next to bind to, and that the resume hash went from the plan
to flags and back. An operator that flags cannot spell would have dropped out of that hash, so two different requests could have resumed
each other. The same detour kept `--reduce var --ddof 1` from resuming `--reduce var:ddof=1`.

## The design

```text
  LogicalPlan ── bound/ ──► graph of arrays ── lower/ ──► stages ── physical/ ──► tiles, sub-shuffles
  operators                 one node for each             Pipeline                Task
                            distinct array
```

**Bind first, and lower afterwards.** Before, lowering worked on the operators alone. But whether two steps are the same, or whether two
operands match, depends on the source: `time=2019` and `time=0:8760` may be one selection. So each operator now yields arrays whose nodes have
dimensions, labels and a type, and equal nodes are one node. A selection rewrites the graph down to its scans, and a map of a map is inlined.

**What is done on a tile.** Aggregates of the same elements over the same dimensions are branches of one stage. A later aggregate is a tile
operation only if it joins periods into longer ones. Fusing every chain was the first idea, and is wrong for `x.mean("time").mean(["lat", "lon"])`:
a tile must be whole along every axis that anything in it reduces, so that request would have one tile, and one owner for all its input.
Everything else is a later stage ([093](093-dependent-stages.md)). So fusing is only an optimisation, and every graph can run.

**Several groupings on one tile.** Tiles follow the longest period. Years, months and days nest, so a tile has whole groups of each.
But a year has 365 or 366 days, and a selection that starts in March has 10 months in its first year. A regular Zarr grid cannot store such
outputs with one chunk for each tile. The options, none of which was built but the last:

| Option | Against it |
|---|---|
| A rectilinear grid | xarray opens it only with a recent zarr and a setting. |
| A chunk for each period, and so several files for each tile | 366 times the files, and the shuffle, the manifests and the cache count on one file for each output and shard. |
| A stage for each grouping | The source is read twice. |
| **An intermediate output, and a stage that copies it** | The reduced array is written twice. For daily values of hourly float32 that is 1/12 of the input, and as much again for the count. |

**Where results go.** xarray opens a group only if its arrays agree about `time`. Renaming dimensions (`time_month`) would break code that is
written for xarray. So outputs that disagree each get a group, as `open_datatree` expects.

**A selection of a shared step.** Pushing every selection down computes `tmax.sel(time=base)` a second time beside `tmax`. Never pushing it
down reads 41 years for `m.sel(time="2020") - m.sel(time="1980")`. A node therefore keeps both forms. The pushed-down one is used unless the
whole is computed anyway.

**Packing.** `Reader` is either the stored bits of *one* input, or expressions of several, whose type is never packed. There is no value of
that type in which two inputs' stored integers reach one exchange.

**The hashes** are made by serialising the pipelines, tiles and outputs that run. A new field is in them without anybody's help. Only
`absent_chunks` is taken out of the resume hash, on purpose. Labels and indices that select the same now resume each other. The `history`
attribute still has flags where flags can spell the plan, since results must keep their bytes. It is no longer part of any hash.

**Series.** To see whether the design takes a new kind of operator, `ffill` and `bfill` were added last. They need a dimension whole and in
order, which no accumulator can give. That took a file in `bound/`, a file in `reduce`, and a few lines in each of a dozen others. Selections, later
stages, hashes and faults needed nothing more. A further function of a series now takes one Rust file and one Python method.

## What was awkward

- One recorded result has `--reduce median --method nearest` in its history, although a median has no method. With `method` a parameter of
  functions, nothing in the plan could hold it. `Write` got `history_note`, in which the command line records a flag that had no effect.
- The JSON has version 2. `"over": []` meant time in version 1, and saved plans contain it, so it could not just be refused.
- The schema tracer could not make a valid expression, since a call needs nodes before it. It now accepts a variant that it has traced in full.
