# 2133: The timings of release 0.7.0, beside their targets

Subsystem: The shuffle, and its speed

Kind: measurement

[Speed](../docs/speed.md) has the runs. They are of 61404c7c, with link-time optimisation, on 16 of the 32 cores of a machine that ran nothing else. In each of three rounds it ran first, then 1d1c6d4b, 8029ac9 and Dask.
Every answer was checked, and no run is left out.

| | Target | Measured, from medians |
|---|---|---|
| Requests above 0.8 of the fastest peer | None | Four of 51: `to_netcdf` 1.73, `load` 1.06, `function` 0.98, `celsius` 0.87 |
| The geometric mean of all 51 | 0.33 | 0.348 |
| A `compute` on 5 MB | 20 ms | Four of twelve questions meet it. The others take 21 to 45 ms. |
| The main job over its bare decoding, zstd | 1.4 | 2.8, and 2.1 in the best run |
| The same, Blosc | 2.2 | 5.4 |
| A rechunk, times as fast as Dask | 4 | 1.7 |

**All are missed.** The sweep's ratios are not comparable with those of [journal 2003](2003-what-the-sweep-still-misses.md), which had half the input and half the cores: `regions` went from 0.82 to 0.58 with no change to its code.
Journals [2130](2130-a-large-answer-over-several-sockets.md) to [2132](2132-what-uncompressed-netcdf-costs.md) time each change alternately.

## What the runs leave open

- **The main job is no faster than in 0.6.0, and its median is worse:** 3.37 s for 2.79. The ranges are nearly the same, 2.56 to 3.40 and 2.60 to 3.33. In the third round both took about a quarter more processor time.
  The first run with each codec came right after its input was written, and was the slowest. I suspect that writing, but three runs cannot tell.
- `load` beats the peer on its first call, with 1.19 s for 3.69, and loses on later ones, with 0.82 for 0.77. It still clears pages for the result twice.
- `tx90p` takes 3.0 s, where half the input on half the cores took 0.75. I guessed that it no longer fits the sweep's memory budget, but the engine accepts its plan. The cause is not known.
- Nothing was tried for `celsius`, whose costs are in journal 2002.
- A profile of small questions showed no single cause. Of 28 ms for a mean, 21 were the engine's and 4 xarray's decoding. A weighted mean adds a second plan, and the templates of its weights. Nothing was changed.
- The sweep's runs on ten times the input were not repeated.
