# 2769: What nodes parse of the files that users can write

Subsystem: Security, permissions and credentials

**Found by** a review after [2452](2452-commit-metadata-stopped-every-node.md), and the list of known bugs, T20.

| What | Where it is parsed | Its bound |
|---|---|---|
| A source's metadata, coordinates, zip directories, globs, references and indexes, and an update's record of its sources | the planner's child | 256 MiB and 5 s, by the kernel |
| A source's chunks | a child, if users may write them (2756) | the plan's buffers |
| A request | the node | 1 MiB, and its values are counted first (2767) |
| Attached weights and masks | the node | sizes from the plan |
| The claim, generations and records of uploads | the node | 16 KiB, 256 bytes and 1 MiB |
| Manifests, contents and withheld documents | the node | sizes from the plan |
| An update's records | the node | 2 MiB each |
| Zarr documents in DEST | the node | a multiple of what was written, and 256 KiB |
| An edit's records | only the client | |
| Checkpoints | the node | authenticated before they are read (2752) |
| Intermediate files | the node | the plan's buffers |
| The chunks of a map | a bounded child (2756) | |
| A repository's head, snapshots and manifests in DEST | the coordinator | 16 MiB each, and their values are counted first |
| A function's response | the node | 64 KiB |

`serde_json` stops at a depth of 128.

**How it showed.** Three gaps were found by reading, all in repositories. A snapshot could hold hundreds of thousands of nodes. The metadata of one in the first format was not counted. And all references of a manifest were kept before those outside its extents were dropped.

**Fix.** Nodes and such metadata are counted before they are decoded, and references are dropped as they are read.
Zips, globs, the records of updates, a repository as a coordinator reads it, and functions' responses have fuzz targets. Their fixed 10,000 mutations each have run, and no coverage-guided search has.
Checkpoints have none, since no changed byte gets past their cipher. The targets for HDF5, Parquet and Icechunk sources bound no memory, and need not: those parsers run only in the child. That for a repository in DEST does.

**Left.** zstd still runs in the node on a repository's files and on intermediate files.

**Test.** `test_an_update_refuses_a_commit_of_very_many_groups`. The other two gaps have no test of their own.
