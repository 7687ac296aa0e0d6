# 1928: Gaps in 64-bit integers, roots of bytes, and the date of a concatenation's chunk

Subsystem: Committing and verifying Zarr results

## `partial=True` showed a gap as the least int64

[Journal 1920](1920-an-unfinished-count-read-as-a-number.md) kept that number since float64 would round, although it had just shown that the number is no marker.

| Option | |
|---|---|
| `longdouble` | Not built. It is exact on Linux, but neither Zarr nor NetCDF stores it, and nearly all these arrays are small counts. |
| Choose the type by the values | Not built. Opening would read the array. |
| **float64, and a read that would round fails** | Chosen. A job does the same with an empty period. |

Dates and durations keep NaT.

## The root of a byte with an empty period

xarray's gap makes floats of the extremes. Ours stayed bytes, whose root NumPy takes in float16 ([2020](../2020-two-more-searches-with-random-programs.md)).
I first meant to change the type in the planner. But a fused program derives its types again, without knowing of empty periods. So the rule of [667](667-booleans-with-an-empty-period.md) now covers bytes beside booleans: before arithmetic they become float64.
The engine is asked only if bytes or booleans may lie before the reduction.

## The date of a concatenation's chunk

The coordinator adds a date to an error by finding the chunk's key among the inputs. Two stores have the same keys, so it found the first store's. That held for a missing or corrupt chunk too, and the error of a valid range did not even name the store.
A concatenation now calls its chunks by their addresses, and so does that error.

## A search afterwards

| Seeds | Programs | Refused | Differences |
|---|---|---|---|
| 93000 to 93059 | 1,497 | 51, and 3 overflows | None |
| 93060 to 93083 | 600 | 13, and 131 that prove nothing: I had updated the Python package and not the binary | One |

In seed 93083 a Dataset's `weighted(...).sum_of_weights` lacks the coordinate `height`, which xarray keeps. The weights had another `height`, and xarray 2026.12 then drops it from a DataArray but not from a Dataset. 2026.9 drops it from both, as we do. That is a known issue.
