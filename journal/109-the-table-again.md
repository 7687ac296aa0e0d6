# 109: The comparison with Dask, repeated with its fastest sort

Subsystem: The shuffle, and its speed

Kind: measurement

## The problem

The README said that the 90th percentile of packed int16 was 11.8 times as fast as Dask's. An independent run of the same benchmark, on a machine with AVX-512,
gave 6.3. Our own table held the clue: Dask took longer on int16 (16.9 s) than on float32 (10.6 to 12.7 s), with half the bytes to move.

The kernel that we wrote for Dask used NumPy's default sort, which is vectorised for 16-bit integers only with AVX-512. Our machine had none.

## The choice

No one sort is the fastest everywhere. So `bench/speed/dask_p2p.py` times the default and the stable sort, as stored and as int32, on a sample before the clock starts.
On an AMD EPYC without AVX-512 it chose the default sort for float32, and the default sort as int32 for int16.

| Times as fast as Dask with zarrs | 1410c94 | bb2dc5d |
|---|---|---|
| 90th percentile: Blosc, zstd, deflate | 5.9, 4.1, 6.2 | 6.3, 4.2, 6.0 |
| 90th percentile: int16 | 11.8 | **5.7** |
| median, rechunk | 3.7, 1.9 | 3.6, 2.0 |

Dask's time on int16 fell from 16.9 to 8.0 s, and ours stayed at 1.4 s. The other ratios moved by 7% at most. No row meets the aim of ten times.
A row that stands out in our favour is a reason to profile the peer.

## Did the redesign cost time?

[version-0.3.json](../bench/results/version-0.3.json) has every run, beside 238e92f and 53f8844. Eight of ten comparisons are within the 3% that is allowed.
On one node, the 90th percentile is 3.1% slower than at 238e92f and the median 3.4%, while runs of one build differ by 7 to 27%.
The input was in a RAM file system, where writing back a recently changed file is free, so these runs do not show that cost.
