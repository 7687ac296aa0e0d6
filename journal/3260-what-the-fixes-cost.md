# 3260: What the fixes cost on everyday work

Subsystem: Tests, simulation and outside checks

Kind: measurement

`bench/speed/everyday.py` ran alternately on 9b4f68f8 (0.7.0) and a43cda6e, three times each, on 32 cores of an AMD EPYC with all files in memory. The input has four hourly years of 180 by 360 cells. The times are in seconds, in the order of the runs.

| | 0.7.0, folder | With the fixes | 0.7.0, local S3 | With the fixes |
|---|---|---|---|---|
| Main job | 3.61, 1.47, 1.38 | 1.56, 1.40, 1.49 | 1.76, 1.79, 1.60 | 1.53, 1.63, 1.62 |
| Rechunk | 3.88, 1.81, 1.67 | 1.93, 1.73, 1.67 | 5.90, 4.40, 3.15 | 3.94, 3.15, 3.20 |
| Update | 1.99, 1.87, 1.71 | 2.00, 1.73, 1.67 | 1.88, 2.18, 1.74 | 2.25, 1.96, 1.91 |
| Append | 1.40, 1.35, 1.07 | 0.86, 0.91, 0.95 | 1.46, 1.66, 1.22 | 1.90, 1.49, 1.42 |

The machine's host was busy in the first two runs of 0.7.0 and the first with the fixes, so only the last pair compares well. There, an update and an append on S3 take 0.2 s longer, and the main job in a folder 0.1 s. A distant bucket, where each further request costs a round trip, was not measured. Nor were the fixes after that commit.

The comparison was repeated for the release, on 912c0c2e, and [the manual](../docs/speed.md#what-the-checks-of-080-cost) has those runs. The host was busier: the virtual cores waited for it 150 to 300 s in each run of about 50 s. The processor time of a whole run was 464, 369 and 373 s with 0.7.0, and 389, 369 and 376 s with the fixes. The few fixes after that commit were not timed.
