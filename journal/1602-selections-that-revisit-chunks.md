# 1602: A selection that revisits chunks is read in groups

Subsystem: Selections, labels and coordinates

Changes [journal 135](135-selections-with-gaps.md), by which a stored chunk is decoded once for each stretch of a list that lies in it.

## The problem

That rule suited lists of stations. But two interleaved files with 31 steps in a chunk decoded each chunk 31 times, and stacking a grid that is stored in tiles of 75 x 75 decoded each tile 75 times.

## Options

| Option | Against it |
|---|---|
| Let a chunk of a view span several stored chunks | Versions, fetches and both caches take a view's chunk for one stored chunk. |
| Keep recently decoded chunks at the reader | Inputs are read in a random order, and by different nodes. |
| **Two views around a concatenation of one part** | Two more copies of each element |

The last needs no new reader. The inner view has the positions sorted by chunk within each group, the concatenation's chunks are those groups, and the outer view restores the order.
A group ends where no chunk is needed on both sides, or at 2^24 stored elements or four chunks, whichever is more. So 24 interleaved files with very large chunks are still decoded several times.

It is used only if it halves the reads. It is not used where elements repeat, since readers hold such arrays, nor in a stage with sections, which no input chunk may span.
