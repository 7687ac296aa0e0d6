# 072: Which libraries we use for LZ4, hashes and Blosc, and what we write ourselves

Subsystem: Zarr, codecs and CF conventions

## The problem

An independent reading found two crates each for LZ4, XXH3 and CRC, a Blosc parser and a schema tracer written by hand, and a
vocabulary check that had served its purpose. [052](052-decoding.md) had measured the parser only on chunks of 360 KB, where it saved 6%.

All figures are CPU seconds of one thread for each GB, on a busy machine, three runs in turn.

## One crate for each job

| | Crate | 4 MB | 256 MB | |
|---|---|---|---|---|
| LZ4 | `lz4` | 0.61, 0.62, 0.62 | 0.52, 0.56, 0.48 | Stays. Blosc links its C library anyway. |
| | `lz4_flex` | 0.84, 0.85, 0.85 | 0.59, 0.60, 0.58 | Removed. |
| XXH3 | `xxhash-rust` | 0.072, 0.075, 0.075 | 0.20, 0.19, 0.20 | Stays. |
| | `twox-hash` | 0.052, 0.056, 0.054 | 0.18, 0.18, 0.18 | Removed. |
| CRC-32C | `crc-fast` | 0.035, 0.033, 0.034 | 0.13, 0.14, 0.14 | Stays. Frames use its CRC-64. |
| | `crc32c` | 0.054, 0.054, 0.054 | 0.11, 0.11, 0.11 | Removed, though zarrs still links it. |

`twox-hash` is the faster, by 0.02 s for each GB of result. A rechunk takes about 3.5 s of CPU for each GB, so that is under 1%.

## The Blosc parser stays

Float32 temperatures with noise, byte shuffle, Blosc's own block sizes, every output compared with the input. The allocator's
threshold was 4 MiB, which is the best case for the C library.

| Chunk | Inner codec | Ours | C library |
|---|---|---|---|
| 360 KB | lz4 | 0.27, 0.24, 0.24 | 0.23, 0.22, 0.22 |
| 360 KB, threshold 256 KiB as on a small node | lz4 | 0.29, 0.33, 0.34 | 0.62, 0.62, 0.70 |
| 4 MB | lz4 | 0.34, 0.33, 0.33 | 0.34, 0.33, 0.33 |
| 64 MB | lz4 | 0.46, 0.45, 0.45 | 0.50, 0.49, 0.50 |
| 1 GB | lz4 | 0.51, 0.44, 0.42 | 0.53, 0.47, 0.47 |
| 4 MB | zstd | 0.55, 0.55, 0.55 | 0.64, 0.65, 0.65 |
| 64 MB | zstd | 0.70, 0.69, 0.69 | 0.83, 0.82, 0.83 |
| 4 MB | zlib | 1.09, 1.08, 1.10 | 2.53, 2.54, 2.54 |
| 64 MB | zlib | 1.56, 1.19, 1.18 | 2.60, 2.62, 2.83 |

For lz4, the commonest, the reader was right: on a large node the parser gains between nothing and 10%, and loses 10% on small chunks.
It stays for the rest. With zstd it saves 15%, with zlib over half (it uses libdeflate), and on a small node half with small lz4 chunks too.
We had guessed that larger chunks would show a larger gain. They do not, since Blosc's blocks stay at 512 KiB or less.

## The schema tracer stays

We ran `serde-reflection` on three small types of the kinds that our messages have. It failed on each:

| Type | Error |
|---|---|
| A struct with a `Range<u64>` and a `Range<i64>` | `Incompatible("U64", "I64")`: it keys types by their bare names. |
| A struct with two different `Result`s | `MissingVariants(["Result"])` |
| A struct that holds an enum | `MissingVariants(["E"])`: each nested enum must be named by the test, and many of ours are private. |

`postcard-schema` and `schemars` were not built. Each needs a derive on every type in every message, in the production crates. A derive
describes the declaration, so types with a `Deserialize` of their own (locations, reductions, plans) would need a schema written by hand, which
nothing would keep true. `schemars` also describes JSON, and not the order and the widths that postcard depends on. The tracer is only test code.

## The vocabulary check

It guarded one renaming ([060](060-typed-events-and-standard-names.md)). That is over, and the check is removed with its word list and its test.
