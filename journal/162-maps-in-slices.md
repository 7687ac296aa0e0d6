# 162: Evaluating expressions in slices, and fewer copies for anomalies

Subsystem: The shuffle, and its speed

## The problem

Anomalies of thirty years were slower than CDO's: 10.3 s against 9.5 s. Their result is as large as their input, so every pass over the data counts ([160](160-idle-cores-in-climatologies.md)).

## What was done

- A held operand, such as a monthly mean, was repeated for every hour of a chunk before the expression ran. A step is now evaluated in slices of about 16,000 elements, which stay in the processor's cache (02ae823a).
- Blosc's safe interface returns a buffer of its own, which was then copied. The C function now writes into the result's buffer. That is one more `unsafe` block (02ae823a).
- Each published file was looked at twice: once for its size, and once to sync its folder. Where each file has a folder of its own, one look does both (d39ae619).

## Measurements

On 32 cores, in three alternating rounds. Each round started a node and ran the job twice. Seconds:

| Job | Before | After |
|---|---|---|
| Anomalies, first run | 7.53, 7.61, 8.26 | 7.00, 6.99, 7.45 |
| Anomalies, second run | 8.08, 7.91, 7.26 | 5.91, 5.98, 6.08 |
| TX90p, both runs | 1.67, 1.53, 1.68, 1.45, 1.81, 1.53 | 1.59, 1.64, 1.83, 1.65, 1.66, 1.60 |

Anomalies take 8% less time on a new node, and 24% less afterwards. TX90p differs by less than its runs do. The three changes were timed only together, so one of them may be worth nothing.
From NetCDF the job now takes 7.4 s, and CDO 9.4 s.

## What is left

Five times Dask's speed would be 2.8 to 3.5 s. The job must decode its input twice, at 1.3 s each, and then compress as much again. So that aim needs a faster codec, or a result that is not compressed.
