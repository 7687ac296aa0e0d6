# 4642: Large operands reach the engine of `compute` beside the plan

Subsystem: Plans and the planner

Follows [1621](1621-large-literals-are-attached-to-the-job.md).

## The problem

The sun's height follows from the coordinates, so xarray works it out in memory: float64 for every hour and cell, twice the size of the variable that it multiplies.
It went to the engine in base64 inside the plan's JSON. One thread wrote that text, and one parsed, decoded and twice hashed it.
Its chunks also followed its own order of dimensions, with latitude first, so it met maps only in a shuffle.

## The choice

A request to `gridshift serve` may end with attachments as plain bytes. The plan has only their hashes, as it has for a cluster, and all threads check those. Operands are cut along time first.

| Option | Verdict |
|---|---|
| Files in a temporary folder | `compute` would need a disk. |
| Further arguments | The parser of arguments copies each. |
| No compression, or only runs of equal bytes | For 512 KiB of the sun's height: 0.5 ms, or 5.2 ms for 0.82 of the size, against 12.3 ms for 0.78. But repeated rows took 0.78 with runs and 0.02 with zlib's level 1, and the same chunks go to remote clusters. Compression runs on all cores, so it stays. |

## What it gains

With 1,440 hours of 152 x 252 cells, in single runs on an overloaded machine. Only the first row is a release build.

| | Python's CPU in `compute`, s | The engine's peak, GB | Wall, s |
|---|---|---|---|
| Before | 1.0 | 2.3 | 5.4 |
| Beside the plan, and cut along time into chunks of 512 KiB | 1.4 | 4.6 | 8.0 |
| **And each map in chunks of its own** | 0.6 | 0.8 | 2.2 |

The first attempt made it worse. A mask had 13 steps in a chunk and the source 24, so their edges met every 312 steps, and the operands were still joined at the owners. Single steps fit any source.
Sending the bytes beside the plan was not measured by itself.
