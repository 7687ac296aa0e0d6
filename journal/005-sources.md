# 005: Reading Zarr chunks within a memory budget

Subsystem: Zarr, codecs and CF conventions

A node keeps a hard memory budget with chunks of 1 GB, counts its threads, and must never mix two
versions of an input. The reader has to hold to that whatever the store contains.

All figures are from `crates/store/examples/read_source.rs` at e071d0d, on one thread, reading into
a reused buffer of 64 MiB. The machine was busy (load 12 to 35 on 32 cores), so they are rough.

## Who decodes

**Through zarrs.** Rejected on reading its source; it was not timed. Each codec returns a new buffer,
sized by what the stored bytes claim, so a small corrupt chunk can ask for gigabytes. Its sharding
codec runs on rayon's pool. A read gives no version with its bytes.

**zarrs for metadata, the codec libraries directly for bytes.** Chosen. The metadata says how large a
chunk is, so each layer is undone into a buffer of known size, and the last straight into the
caller's memory. `overhead_bytes` is then a sum of known buffers, and a test holds it against a
counting allocator for every chain of codecs and for decompression bombs. (That allocator does not
see the C libraries' own state, which is bounded by argument: zstd needs no window when it decodes
into one buffer, and a Blosc header that asks for large blocks is refused.)

480 hours of 300 x 600 `float32`, written by zarr-python, GB/s of decoded bytes:

| | plain | plain, in shards | blosc lz4 | zstd | transposed | gzip |
|---|---|---|---|---|---|---|
| files on tmpfs | 3.4-3.5 | 3.4-3.7 | 1.8-1.9 | 0.6-0.7 | 0.7 | 0.17 |
| versitygw on loopback (the client's sockets run on other threads) | 2.7 | 1.9 | | 0.5 | | |

The versions of 8,760 chunks took 25 to 27 ms from files, and 0.46 s from versitygw.

The price is a closed list of codecs: zstd, blosc, gzip, zlib, crc32c, adler32, fletcher32, shuffle,
transpose, bitround and v2's quantize. Others are refused by name. `fixedscaleoffset` is among them
although zarrs has it: zarrs computes it through `f32`, where numcodecs uses `f64`.
Coordinates, which are small and of any type, are still read through zarrs, without these bounds.

## Versions

A file is examined before and after it is read, through one descriptor. Its version includes the
change time, which `object_store` does not give and which, unlike the modification time, `cp -p`
cannot set back. On S3 the ETag comes in the same response as the bytes. A cached shard index is used
only if the inner chunk's response has the index's version; otherwise the index is read again.

## Consolidated metadata is not read

It would save a listing and a request or two for each array. But it is a copy that can be stale, and
its names can point outside the store. Listing costs the right to list, without which S3 cannot tell
an absent chunk from a forbidden one anyway. A group of seven arrays opened in 6 ms, or 15 ms on S3.

## xarray's conventions

Stores written by xarray 2026.12 and zarr-python 3.5 were read both ways: two formats, seven stored
types, with and without masks, scales and offsets, and each codec. All 310 that were accepted agreed
in values and in decoded type.

- Wrong guess: a `float32` scale gives `float32` values. JSON loses the type, so from Zarr packed data
  decodes to `float64`. The exception is packed floats whose only mask is NaN, which keep their type.
- Found only by that comparison: zarrs rejects the `null` fill value that xarray writes for v2 strings,
  and does not know `bitround` by its v2 name. Both are reworded before zarrs sees them.

## The synthetic source

It must be fast enough not to be what a benchmark measures, equal on every processor, and computable
for one cell. A real `sin` differs between libraries, and a random walk for weather needs the hours
before. So angles are wrapping integers, a sine is two parabolas, and weather is two travelling waves
whose strength is interpolated between hashed knots. Those terms factor into a row's weight times a
column's wave, which leaves a cell three products and one 32-bit hash. The loop is plain Rust,
compiled again for AVX2 and AVX-512.

With AVX-512: 5.2 to 6.7 GB/s at 300 x 600, 5.1 to 6.0 at 11250 x 22500, and 5.1 to 8.8 into a buffer
of one small chunk. `tests/synthetic_reference.py` gave the same bits on its first run; a checksum
taken from it is now a test.
