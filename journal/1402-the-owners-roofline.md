# 1402: An owner's cycles, memory and spill at full size

Subsystem: The shuffle, and its speed

## The problem

On 255 one-core machines of 3 GiB, an owner has 176 tiles, stands for 35 GB of input, and has about 1 GB for blocks: 2.9% of that input. Owners spilled 2.5 GB each, read it back for every bound,
and pruned nothing if it had to be streamed. This entry supersedes "pruning uses only memory to spare" in [116](116-pruning.md).

## The roofline

One synthetic tile with blocks of one hour and 255 readers, times 176, in `bench/speed/quantile_bytes.py`. Times are medians of three alternating runs on a **busy** EPYC, which differ by a third.
The small machines are about half as fast.

| | Floor | Before (3c66dc709) | Now |
|---|---|---|---|
| Received, with feedback ([1401](1401-quantile-bytes-in-a-wide-gang.md)) | 1.7 GB | 3.3 GB | 2.8 GB |
| Most held, with ample memory | 0.45 GB: 191 packed keys a cell | 1.36 GB | 0.93 GB |
| Processor time | about 3 s: 1.5 ns for each value received and each key pruned again | 7.6 s | 10.1 s |
| Of that, after the last block | | 3.2 s | 2.0 s |

So the cycles were never the limit: the 24 s at the end cannot have been selection. Two more pairs of bounds cost 1 to 2.5 s, and save 5 s on the wire. No function takes more than a fifth of the owner's time.

## Options

| | |
|---|---|
| **More pairs of bounds** | Chosen, see above. |
| **Prune rather than spill** (583e7272d) | Chosen. A tile that gets no more memory, and has tripled since it was pruned, tightens its own bounds and tells no reader. With less memory than the pruned blocks take, each version of them is still spilled once and read once. |
| **Count a streamed tile's keys first** (583e7272d) | Chosen. Columns had room for every hour, so little memory meant a pass for every few cells. The longest column now sets their length. With memory for two full columns, a test prunes 37 cells in two passes. |
| **Runs of 512 KiB in place of 2 MiB** (583e7272d) | Chosen. Half-filled runs took a calculated 185 MB of the gigabyte. |
| The same once it has grown by half, as at first | **Wrong guess.** It would hold an owner to 0.7 GB, but takes a calculated 15 more prunings of 6 ms for each tile, each to save 1.3 MB of spill. On 255 machines, user time late in the job was 55 to 65%. |
| Always prune once more near the end | Not built. It would move about 1 s from the end into the reading, and add as much. |
| Clear the filter's spare space only when it is needed (never committed) | No measurable gain. |

Bounds that are made late keep the margin of an undrawn eighth. The last inputs to arrive are the slowest to read, and so no fair sample ([155](155-missed-bounds.md)).

## Measured in a narrow gang

Four one-thread nodes with 40 tiles each and blocks of one hour, in single runs. **Nothing was gained:** with 448 MiB they spilled 0.23% of the input before and 0.26% after, and with 384 MiB 3.1% both times.
So narrow a gang already had six pairs of bounds, and the second build's readers also spill their log. Processor time rose from 40 to 45 s, and from 45 to 48 s, with that log included.
