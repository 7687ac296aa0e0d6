# 4641: In memory, independent stages run together, and their outputs are freed

Subsystem: The Python client and the command line

Follows [1520](1520-small-questions-from-memory.md).

## The problem

The engine of `compute` ran one stage after another, and kept every output to the end. A study has many: SPI by hand has over 50, most of one tile, so one core worked.
It also counted each intermediate output four times, as if the user would get it. Marine heat waves in 0.4 GB of input thus needed 6.8 GB, and with less they became a job.
In a profile of run lengths, 38% of all samples were the kernel clearing new pages.

## Options

| Option | Verdict |
|---|---|
| More tiles for small stages | Each tile of a function starts a process, and the tiles of a job would change too. |
| Start each stage as soon as its inputs are complete | The memory that is needed would depend on the order, and it is checked before anything is read. Not built. |
| **Waves: consecutive stages of which none reads another, as long as they fit together** | Chosen. Stages are sorted by depth already. |

A thread works for one stage at a time and has one child, so a wave needs the largest of those costs, and the sum of the blocks. An intermediate output counts once, with its padding, from its stage to the last wave that reads it. Its buffers then serve later stages.

## What it gains

Twelve steps that each store 28 MB now run in 300 MB, where they were charged 1.3 GB. We expected the resident peak to fall too, but for marine heat waves it went only from 4.0 to 3.8 GB.
We suppose that the pool keeps buffers of other sizes while the budget has room. The wait was not measured: the machine was overloaded, and the new engine was a development build.
