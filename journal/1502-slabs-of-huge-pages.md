# 1502: Buffers smaller than a huge page come from slabs

Subsystem: Memory and disk budgets

## The problem

An owner keeps blocks in runs of an eighth of a tile. Below 16 MB a tile, those were mappings of small pages. Turning time series back into maps took 480,000 page faults, and threads waited for each other in them.

## What changed

While a GiB of the budget is unused, the buffer pool maps 4 MiB of huge pages at a time and cuts them into equal buffers. The spare ones go to the free list, so they count against the budget.
A buffer that is evicted gives its own pages back.

Seconds for 1.8 GB on eight cores, alternately, with zstd:

| | Before | After | Page faults before | After |
|---|---|---|---|---|
| Series to maps | 3.94, 3.63, 3.71 | 3.54, 3.26, 2.85 | 484,000 | 22,000 |
| `t2m - 273.15` | 1.82, 1.66, 1.73 | 1.47, 1.38, 1.40 | 130,000 | 12,000 |
| 90th percentile | 0.82, 0.81, 0.74 | 0.83, 0.80, 0.79 | 35,000 | 32,000 |

## A wrong guess

I expected the system time of the first row to fall, and it did not: 5.5 to 7.1 s before, and 5.5 to 9.0 s after. On this virtual machine, clearing memory that has been free for a while is itself slow. The gain is in the waiting.
