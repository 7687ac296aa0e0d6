# 4130: Clipped inputs and stripes

Subsystem: Plans and the planner

This is what was built of the stripes in [4100](4100-the-design-of-parts-and-stripes.md), and where it differs. The gangs are in 4131, and reuse in 4132.

## The problem

A year of large chunks was one sub-shuffle. Every node needed room for whole chunks, 3.0 GiB at full size, even for one level or one place, and the gang was as wide as the cluster.

## What was built

| Decision | Rule |
|---|---|
| Which chunks are clipped | Those with parts that have room for two stripes: 16 MiB, or 32 parts |
| To what | The sub-shuffle's footprint along every axis, rounded outwards to 512 KiB of stored elements, counted from index 0 |
| A stripe | At least 8 MiB and 16 parts of each chunk **in one run**, 64 MiB in all, and 16 times its halo |
| How many | At most 32 in a slice of time. A year of short periods has 32 in all, unless each stripe reads 1 GB. |
| Along which axes | The slowest stored one first, and then the next, while the count allows |

A slice keeps its stored chunks, and gains only the length of a part. So the input's number, its index, `input_grid` and the recipe stay as they were, and a request that is only clipped has its old cache key and its old manifests.
A formula's boxes end at the footprint, and each operand's chunks are clipped in the task's pipeline. A stage is striped only if no large input would be read twice: every full-rank operand must have parts.

## Where the code showed better than the design

- **Clip along every axis, not one.** One level of 37 and a hundred rows of it is the usual request. A chunk of 24 hours has the same need along time.
- **Round the clip to parts.** An exact clip of one place is 4 bytes, but its reader decodes a block. The sizer would have made batches of 1,024 such inputs, and `plan` would have promised 35 kB for a year. Rounding makes the sizes honest with no new rule, and leaves rows whole without naming them.
- **Stripes are cut after the merging of small commits, and not by `is_cheap`.** The merge uses the mean bytes of a slice of time, which change with every append. A year would then have moved between 16 and 32 stripes, and each move recomputes all years. The stripes use the longest slice, rounded down to a power of two.
- **32 and not 64.** 45 years are then 1,350 cached results, and the coordinator's index of descriptions holds about 2,700.

## How tests reach it

The invariant of `crates/tuning` is that no setting changes a result, and stripes move a result's shards. `synth://` must stay whole. So there are two other ways:

- A store may say that its requests are cheap (`StoreProvider::min_stripe_bytes`). The simulated one says 256 bytes. Every kind of random scenario then runs in stripes, with chunks that change between two of them.
- A Zarr chunk may reach past its array's edge. The Python tests store 40 columns in rows of 512 KiB, which Blosc makes tiny. They run with the real constants.

## What is not striped

Concatenations, which include a set of Zarr stores that is joined; sparse weights; joins at the owners; and any axis whose selection has gaps. Readers still fetch only the parts that those need.
The local cache keys a clipped input by its region, so it serves the same stripes again, and not another region of them.
