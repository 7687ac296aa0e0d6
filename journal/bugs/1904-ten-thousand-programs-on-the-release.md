# 1904: Ten thousand random programs on the release, and their six differences

Subsystem: Tests, simulation and outside checks

Seeds 97000 to 97399 gave 9,997 programs at f9a91859, in six minutes on 32 cores. 309 were refused (3.1%), and 12 overflowed. **Six differ from xarray,** where the aim is none.
Each has an expected failure. None was traced, so the last column is a guess from reading its program.

| Seed | Difference | Likely cause |
|---|---|---|
| 97047 | A monthly maximum, rounded and times 10, is 360. xarray has 104. | xarray keeps 8 bits, and wraps around. |
| 97258 | `longest_run` of a period without steps is NaN, and the expected value 0. | We treat an empty period as missing. |
| 97298 | A weighted deviation is 62833, and xarray's 62840. | Rounding in float32, before a difference of nearly equal values. |
| 97200 | A Dataset is grouped by a key that is already a variable's dimension. That dimension has length 4, and in xarray 16. | xarray repeats the variable for each group. |
| 97097 | The coordinate `area` is missing after two selections of points and a `where`. | |
| 97055 | A renamed coordinate is missing after a `groupby`. | |

So each search of this size still finds about six, as in [1841](../1841-ten-thousand-random-programs.md) and [2020](../2020-two-more-searches-with-random-programs.md).
