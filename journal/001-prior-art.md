# 001: Prior art: Dask's P2P rechunk, other rechunkers and tree reductions

Subsystem: Plans and the planner

## The problem

An archive has one hour of the globe in each chunk, and is wanted as one year of 75 x 75 cells. Every
input chunk of a year owes every tile of that year a piece. At 11250 x 22500 that is 8,760 inputs,
45,000 tiles and 394 million pieces of 22.5 kB, for each of 45 years. Others have met parts of this.

## What they do

**Dask's P2P rechunk** ([`_rechunk.py`](https://github.com/dask/distributed/blob/main/distributed/shuffle/_rechunk.py)).
It maps old chunks to new on each axis alone, and takes the product only when it needs a piece. It
splits a rechunk into *partials*, each with a barrier of its own, so that a slice can drop the others.
It ends a partial almost wherever it can, and makes neighbours independent with a task-based rechunk
beforehand that slices the input chunks they share. Each input and each output is a task at the
scheduler, and a partial that loses a participant starts again.

**rechunker** ([algorithm](https://rechunker.readthedocs.io/en/latest/algorithm.html)) and **Cubed**
([repository](https://github.com/cubed-dev/cubed)). Workers never talk. They copy through intermediate
Zarr arrays in the shared store, in blocks that fit a stated memory limit, and add stages where one
would make the blocks too small. The bound on memory is known before anything runs.

**flox** ([algorithms](https://flox.readthedocs.io/en/latest/implementation.html)). A grouped reduction
is a step for each block, a combine that runs up a tree, and a finish. The tree pays only if the first
step shrinks the data. For resampling it would rather rechunk so that each group lies in one block.
Its *cohorts* are groups that share chunks, reduced apart from the rest.

**Magnet** ([LinkedIn's account](https://engineering.linkedin.com/blog/2020/introducing-magnet)). Blocks of
tens of kB make a shuffle wait on seeks, so mappers push them to be merged into long runs by reducer.
Merging is best effort: the mapper keeps its own copy.

**Celeborn** ([fault tolerance](https://github.com/apache/celeborn/blob/main/docs/developers/faulttolerant.md)).
Delivery is at least once. Each batch is named by mapper, attempt and number, and readers drop repeats.
One lost worker flooded its driver with requests until they were batched.

**Flink** ([FLINK-7282](https://issues.apache.org/jira/browse/FLINK-7282)). Left to TCP, one full channel
stalled all that shared its connection. Now receivers grant credits, and nothing is sent without one.

## What we take, and what we leave

| From | Taken | Left, and why |
|---|---|---|
| Dask | Planning by axis; independent sub-shuffles; pieces sent straight to their owner | A task for each chunk: 45 years have 2.4 million. The slicing stage: it ties neighbours to one read, and ours must commit and resume alone, so we read a straddler twice and cut only where that is cheap. Restarting everything for one loss. |
| rechunker, Cubed | A plan that states its cost, and is refused if it cannot fit | The intermediate array: it writes and reads every byte again in the store, which is the scarcest thing we have. |
| flox | Fold, merge, finish; whole groups in a tile; a tree only where folding shrinks | Floating-point combines, whose result depends on the shape of the tree. Ours merge exactly. |
| Magnet | Large frames; spill in long runs by tile | The sender's copy: it doubles scratch, and the source can be read again. |
| Celeborn | At least once, with repeats dropped by batch | Replicas, and a service to operate. |
| Flink | Credits from the receiver | Buffers set aside for each channel: with hundreds of peers we want one pool. |

This entry is reading, not measurement. The benchmarks compare against Dask's P2P rechunk.
