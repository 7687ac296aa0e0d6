# 120: The table of references for Kerchunk, Icechunk and GRIB

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

## The problem

A node finds a NetCDF chunk in the file's own B-tree (journal 104). Kerchunk, Icechunk and GRIB have no index that can be searched in a few
kilobytes: one JSON text, compressed FlatBuffers, or nothing but the messages. A request may read millions of their chunks. The coordinator
may hold nothing for each chunk, and a node may not run a parser whose memory follows what a user's file claims.

## Options

Only the last was built, so the others have reasons and no numbers.

| Option | Why not |
|---|---|
| The references in the plan | They would lie in the coordinator's memory, in the job's record and in every task. |
| Each node parses the source's own index | Three parsers of users' bytes in the node, and each of 600 nodes would fetch and hold a whole manifest. Every node would need the access policy too. |
| Convert in Python, through VirtualiZarr | The command line would need Python, and the coordinator could not trust a client's table. |
| A table in DEST | DEST is claimed only after planning, and its user can write there. |
| A table in the result cache | Eviction would fail a job. |
| **The planner's subprocess writes a table to CLUSTER** | Chosen. |

So a sandboxed call now writes, which journal 104 had ruled out. It is safe because a call that is run again writes the same names again, before anyone reads them.
The table has only the chunks that the request reads. It is written 65,536 rows at a time, and read in pages of 256 with a checksum each. The plan holds one number for each part.
It is removed when the job ends or is refused. What a crashed coordinator leaves is removed after a day.

All three formats are presented as Zarr metadata and references. So the Zarr catalog, the codecs and the shards serve them unchanged, and a format is one `find` function.

## Versions

The planner records the version of every target, and a reader accepts no other. That makes the plan a snapshot, and no check of the metadata is needed before a commit.
The price is that `touch` fails a job, which for NetCDF it does not. A chunk's version is a hash of its target, its range and the target's version. Its index is not
part of that, and nor is the snapshot, so the caches keep what a commit has left alone. Icechunk's own chunks have random names and are never rewritten, so they cost no request to check.

## Access

Every target passes `ReadAccess::permit` in one function, before its version is looked up. Links are resolved first, and the job then follows none.

Our first version reported the resolved path of a link that led outside the grants. That told a user where any link in a shared archive pointed. The test that all formats share found it.

Kerchunk 0.2.10 writes the key of a scalar as `time/`, where Zarr has `time/0`. An absent chunk of a coordinate reads as its fill value, so such a date would have been 1970. Both keys are now tried.

The catalog first copied only the coordinates that lie along a queried dimension, and scalars. The bounds of a scalar are neither, and were written to the result as NaN.
Named coordinates are now copied too, and reading one that was not copied is an error.

## What is left

A coordinate is read whole, each time. So references in which `time_bnds` has a chunk for each step, and none inline, cost a request for each step of the archive.
The scheduler takes a job's store from SOURCE, which is wrong for references in one store whose targets lie in another. That can cost priority, and no correctness.
