# 1543: Shuffled LZ4 is the default for elements of 2 or 4 bytes

Subsystem: Zarr, codecs and CF conventions

**Problem.** `--codec blosc` made a rechunk 23% faster and 28% smaller than the default, `zstd:1`.

`python -m bench.speed.codecs`, best of seven on one core of a busy machine. Each cell has the stored share of the chunk, and the GB/s of compressing and of decompressing.
The first ten rows are generated fields (`bench/common/fields.py`). The last three are from esmvaltool-sample-data and iris-sample-data.

| | zstd:1 | blosc:lz4:5 | blosc:zstd:1 | blosc:zstd:3 |
|---|---|---|---|---|
| A map, float32 | 0.636, 0.41, 1.1 | 0.482, 1.39, 3.8 | 0.413, 0.34, 0.8 | 0.383, 0.21, 1.7 |
| Time series, float32 | 0.628, 0.43, 1.1 | 0.485, 1.13, 2.5 | 0.418, 0.37, 0.7 | 0.382, 0.17, 1.4 |
| Time series, int16 | 0.919, 0.83, 1.2 | 0.807, 0.69, 2.8 | 0.765, 0.33, 0.9 | 0.683, 0.14, 1.0 |
| Celsius, float32 | 0.721, 0.31, 1.2 | 0.552, 2.35, 5.5 | 0.503, 0.53, 0.9 | 0.485, 0.21, 1.2 |
| Mostly zeros, float32 | 0.141, 0.93, 4.0 | 0.130, 3.95, 11.3 | 0.109, 1.01, 2.2 | 0.106, 0.37, 2.5 |
| Anomalies, float64 | 0.823, 0.45, 1.0 | 0.817, 1.75, 5.0 | 0.753, 0.40, 0.7 | 0.725, 0.16, 0.8 |
| A daily mean, float64 | 0.376, 0.29, 0.7 | 0.532, 1.17, 3.0 | 0.341, 0.43, 0.8 | 0.384, 0.14, 1.0 |
| A p90, float64 | 0.371, 0.31, 0.7 | 0.638, 0.99, 2.3 | 0.387, 0.48, 0.8 | 0.356, 0.24, 1.1 |
| Counts | 0.001, 1.82, 2.5 | 0.007, 3.96, 4.1 | 0.002, 1.19, 1.4 | 0.001, 1.33, 2.2 |
| Booleans | 0.014, 2.54, 4.2 | 0.035, 5.89, 15.8 | 0.016, 1.24, 1.7 | 0.013, 0.78, 3.6 |
| CMIP6 `ta` | 0.803, 0.81, 1.6 | 0.651, 1.42, 7.5 | 0.643, 0.52, 1.6 | 0.599, 0.37, 1.9 |
| Air temperature, A1B | 0.797, 1.10, 1.8 | 0.610, 1.73, 5.3 | 0.590, 0.46, 1.2 | 0.560, 0.31, 2.3 |
| OSTIA, with land | 0.560, 0.56, 1.6 | 0.465, 1.96, 5.6 | 0.442, 0.29, 1.1 | 0.421, 0.12, 1.6 |

**I expected one winner.** For float32, LZ4 wins on all three counts. But a reduction in float64 is up to 72% larger with it. So the default follows the stored type, and the main job keeps its bytes.
`blosc:zstd:1` is smaller on nearly everything, and no faster than the old default.

**Blosc needed memory for two tiles,** where zstd streams or works in place. The default cannot depend on the budget, since the bytes must not. Two tests of 64 MiB nodes were refused.

| | |
|---|---|
| Blosc only for small chunks | The first version. It leaves out the rechunk into yearly tiles, which was the point. |
| Large tiles as shards of small chunks | Not built. The user would not get the chunks that they asked for. |
| **Let Blosc compress one block at a time, and write the chunk's header ourselves** | Chosen. The bytes are those of one call of the library, which a test checks. |

The header lists the offset of every block. In place it is filled in last. A stream compresses twice, and is still faster than zstd once.

A rechunk of 560 MB into streamed tiles of 47 MB, on eight cores, alternately:

| | Seconds of the job | MB |
|---|---|---|
| `zstd:1` | 0.73, 0.72, 0.73 | 370 |
| `blosc` | 0.60, 0.60, 0.59 | 311 |
| `none` | 0.54, 0.56, 0.65 | 559 |
