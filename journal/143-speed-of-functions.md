# 143: The speed of a user's function beside Dask

Subsystem: Users' functions

Kind: measurement

## The aim

With a NumPy function on compressed input: three times as fast as Dask's P2P rechunk with `apply_ufunc`, in half its memory, with under 10% for the handover to Python.

## What was measured

**At first only on a machine that other work kept at a load of about 50 on 32 cores, and at a quarter of the benchmark's size.** Take the times as a hint. The mean of the 24 hottest hours,
on 150 x 300 cells with zstd (3.2 GB decoded) and 8 cores, at 63962ec. Runs alternated, every answer equalled Dask's, and Dask had zarrs and the better of two tiles.

    make bench-function BENCH='--grid 150 300 --cores 8 --memory 2GiB 4GiB --functions hottest_hours'

| Series | Engine | Seconds | Memory, GB | Scratch, GB | Handover, of the cores' time |
|---|---|---|---|---|---|
| Each year | Gridshift, 4 GiB | 3.61, 3.33, 3.31 | 1.86 | 0 | 11% |
| | Gridshift, 2 GiB | 4.99, 5.41, 6.11 | 1.36 | 0.58 | 4% |
| | Dask | 5.87, 6.09, 5.19 | 3.67 | 2.49 | |
| Both years | Gridshift, 4 GiB | 4.08, 4.22, 6.40 | 2.46 | 0 | 9% |
| | Gridshift, 2 GiB | 4.63, 5.13, 5.32 | 1.59 | 0.75 | 6% |
| | Dask | 6.85, 8.18, 6.41 | 4.37 | 3.16 | |

The handover is all the time of a call outside the function: starting Python, copying blocks, and the messages.

**The aim is missed.** With 4 GiB Gridshift was 1.6 to 1.8 times as fast, in 51 to 56% of Dask's memory. With 2 GiB it was 1.1 to 1.3 times as fast, in 37%.

## Where the time goes

In one more run of each year, the client took 0.4 s for the schema and the trial, and the job 2.7 s: 31% decoding, 23% packing blocks, 34% finishing with the function, and 7% waiting for memory.
The node used 13.6 core-seconds, and its children 4.9, of which the function had 2.2. Every value must be gathered, as in a rechunk, which is only twice as fast as Dask's ([speed](1507-measurements-of-earlier-releases.md)).

That run had 17 children for 9 CPU permits: a leap year's tiles did not fit the shared memory of the year before. Shared memory is now rounded up, and a child that is too small is ended.
The gain is not measured. Not tried: starting children while the input is read.

## The full size on a quiet machine

[speed.md](1507-measurements-of-earlier-releases.md) has the table, at 671b39a2. The fixed costs count for a quarter as much there, so a better ratio was expected. It is no better: 1.2 to 1.7 times.
Gridshift spills 2.4 to 3.7 GB with budgets of 4 and 6 GiB, and the function takes only 3 to 14% of the cores' time. Dask's trials with tiles of 38 and 75 cells took 10.1 to 11.9 s.
The count of hot hours over both years together was not run.
