# 901: Cached results were served although their source is now denied

Subsystem: Caches and reuse

Status: superseded by [962](962-copies-from-a-denied-array.md), [1163](../1163-every-chunk-is-checked-before-a-copy.md)

**How it shows.** A bucket denies the nodes a source's chunks, and still allows listings and the metadata. The result cache and precomputed statistics still serve requests.
The answers are right, and the operator's grants still bind.

**Cause.** A copy is checked against a listing, which does not show what may be read. [782](782-a-hit-that-is-denied.md) mended that for the local cache alone.

| Option | |
|---|---|
| Read a byte of each chunk, as the local cache does | Not built. A copy would make as many requests as a cold run, which is 8,760 for an hourly year. |
| Read a byte of one chunk | Not built. It would notice a denied prefix, and miss a policy for a few keys. |

[962](962-copies-from-a-denied-array.md) has since built the second.
