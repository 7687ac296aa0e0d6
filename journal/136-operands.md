# 136: Operands from xarray objects and from other sources

Subsystem: Plans and the planner

Status: partly superseded by [1020](1020-one-schema-for-each-array-in-the-planner.md), [1062](1062-equal-sources.md)

**Problem.** An expression could only use variables of one source. Weights, masks and thresholds come from elsewhere.

**Options for an xarray object.**

| Option | Against it |
|---|---|
| Write it to a temporary Zarr store | The nodes need a place that they may read, and somebody must remove it. A saved plan is not whole. A refused request would have written something. |
| Write it into DEST | The same, and no two results could share the cache |
| **Write it out in the plan** | The size of a request limits it |

**Choice.** A `literal` holds the values, byte-shuffled and deflated, with their labels. The catalog offers it as one more source, so binding, reading and the
result's coordinates treat it like a variable of another archive. The plan's limit rose from 1 to 6 MiB, for a global field at a quarter of a degree.
A token's request is still limited to 32 KiB, which bounds what one user can make the coordinator hold. That has room for latitudes and time masks, and not for a global field.

Other sources get their location as a prefix of their names, in one joined catalog. The coordinator checks each against the policy, and confines it as it does the job's own.

**Hashes.** A literal's name is a hash of it, and so is in the request's hash. That hash is not cryptographic, and users share the result cache. So the cache key has
the SHA-256 of the values.

**Labels** are compared by value, and exactly. A dimension without labels matches by its length, as in xarray. Two selections of one source without labels must still have the same indices.

**Not solved.** In `weights * lazy`, xarray passes on only a bare NumPy array, whose dimensions are lost. That is refused, with the advice to swap the operands.
Every node gets a literal with every task. At 600 nodes, a large one should be stored and opened as a source.
