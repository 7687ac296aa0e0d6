# 073: Which codecs are left to zarrs

Subsystem: Zarr, codecs and CF conventions

## The problem

zarrs is linked, yet an array was refused if `codec::find` did not know its codec. The obvious cure is to hand any such chunk to zarrs.
But a node decodes bytes that a user controls, within a memory budget, in the process that runs everybody's jobs.

## What zarrs 0.23 does with them

We read each decoder that zarrs has and we lacked.

| Codec | In zarrs | Decision |
|---|---|---|
| `reshape`, `squeeze`, `packbits` | The output has the size that the metadata gives. | **Left to zarrs**, with three times the chunk reserved. |
| `packbits` with a `last_bit`, on signed integers | It extends the sign only to the end of its byte, so a negative int32 in 12 bits would turn positive. | Refused. |
| `pcodec` | It allocates as many numbers as the stored bytes claim. | **Decoded with the `pco` crate**, into the reserved buffer. |
| `zfp`, `zfpy` | C code writes the shape in the stored header into a buffer of the metadata's shape, and reads without bounds. | Not compiled in. |
| `gdeflate` | Another C library, which numcodecs cannot write. | Not compiled in. |
| `fixedscaleoffset` after a `transpose` | Not NumPy's arithmetic. | Refused, as before. |
| A shard inside a shard; `vlen` | They allocate by what they read. | Refused, as before. |

So the fallback is real, but covers less than we had expected. Its first version named the codecs to refuse, and so let `vlen`
through. It now names those to trust. bz2 was already read. zarrs has no lzma, crc32 or jenkins, which numcodecs can write.

## Pcodec

A file names its own number type, so we treat it as `bytes` followed by a compressor. Filters before it, Zarr v2, shards and coordinates
then work without more code.

Even `pco` trusts two claims: a dictionary of up to 2^25 numbers, and a lookback window of up to 2^24. Either is 256 MiB, from a few bytes.
Both stand at the start of each of the file's chunks, so we read them first. A test flips each bit of the headers, and counts allocations.

## Not built

Decoding each chunk in a subprocess with a memory limit would make every codec safe, zfp too. It would cost a process and two copies for
each chunk, or a pool of processes with its own share of the budget. That is the way to go if somebody needs zfp.
