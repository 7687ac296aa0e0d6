# 1943: The program's own pages took a small node over its budget

Subsystem: Memory and disk budgets

**The problem.** Nodes of 40 and 48 MiB passed their budget plus an idle node's 30 MB by up to 3 MiB ([1780](../1780-the-promises-after-the-redesigns.md)).

**The cause is the program itself,** which has grown to 79 MB. This kernel maps up to 2 MiB of it for each page that is touched. An idle node had 34 MiB of it mapped, and 56 MiB after a few jobs, beside 6 MiB of heap.
The node measured its growth from its own start, and so had 8 MiB more than was promised. It also withheld those pages from its borrowers, which then had next to nothing.

A node of 40 MiB ran six jobs in a row on a year of 60 x 90 cells. It may take 68.6 MiB. The middle rows were tried with a preloaded library. Single runs, but for the first and the last row, which had two.

| Option | Peak in MiB | Page faults |
|---|---|---|
| Before | 68.7 and 70.2 | 660,000 to 680,000 |
| `MADV_NOHUGEPAGE` and `MADV_RANDOM` on the program | 68.0, with as much of it mapped | 660,000 |
| Unmap it whenever it passes 40 MiB | 65.9 | 255,000 |
| The same at 32 MiB | 64.7 | 259,000 |
| **Count from 30 MB, and unmap the code when it passes that by an eighth of the budget** | 64.7 and 65.2 | 300,000 to 330,000 |

The pages stay in the page cache, so getting one back is a minor fault. There are fewer faults in all, since buffers are now kept. A node of 256 MiB or more never unmaps, and nor does an idle one.
The RSS is sampled every 50 ms, so this is a margin of 3 MiB and no proof.
