# 056: Streaming rechunk tiles that are larger than memory

Subsystem: The shuffle, and its speed

## The problem

An owner could spill a rechunk's tile, but it then assembled and compressed the whole chunk in memory. A tile of 175 MB was
refused on nodes of 64 MiB ([024](024-tight-budgets.md)). What stood in the way: a staged file's name holds its checksum, so the
whole file had to exist before its first byte was written.

## The choice

From 16 MiB on, a chunk is **streamed** (`shuffle/src/owner/stream.rs`):

1. **Bands.** The owner notes which range of the tile each block and each spilled run touches. For each *band*, a range of the
   chunk's bytes, it reads and unpacks only those that overlap it. Every block is counted once, with the band that its first
   element lies in, and the usual coverage check runs before the upload is completed.
2. **The compressor** takes band after band.
3. **Parts** of 5 MiB go into a multipart upload, on S3 and on a file system alike. Each part holds its memory reservation until
   the store has it, and each is made under a CPU permit of its own.
4. **The name.** The upload goes to `WRITER.KEY.new` in the slot's staging, which no manifest can name. It is then moved to the
   usual name with its checksum. The rest of the commit protocol is unchanged, and the slot's sweep removes what a dead owner left.

That takes about 10 MiB, whatever the tile's size. Past 50 GiB the parts grow, since S3 allows 10,000.

On S3 the move is one more copy. So there a chunk is still made in memory if there is room for it at that moment.

## Options for the name

None but the last was built, so these are arguments and not measurements.

| | Cost |
|---|---|
| Compress twice, first only for the checksum | Compressing is half of a rechunk's time ([055](055-rechunk-speed.md)). |
| Compress to the scratch disk, then upload | Up to twice the scratch, and another write and read of the result. |
| Leave the checksum out of the name | A late writer could then change a committed file. |
| **Upload under another name, then move** | A rename on a file system. A copy on S3. |

## The same bytes

A test compares the streamed bytes with those of the whole chunk, for each codec and for several ways to cut input and output.

| Codec | |
|---|---|
| none, zstd, gzip:0, gzip:2 to 9 | The same. zstd already went through its streaming interface. |
| gzip:1 | **Differed.** The matches that `miniz_oxide` finds at that level depend on how the input is cut. Not streamed. |
| Blosc | A chunk begins with the offsets of all its blocks, so it would take two passes. Not streamed. |

With those two a tile must still fit in memory twice, and a request that cannot is refused with the budget that would do.
No result's bytes changed.

## What else handles such a file

- **Publishing.** S3 copies at most 5 GiB by itself, and `object_store` has no copy in parts. A larger file passes through the
  node. That took five parts of 8 MiB, outside any budget. All such copies of a worker now share a quarter of its memory headroom,
  and go one part at a time if that is short. The tests lower the 5 GiB by a setting.
- **`verify`** already read in parts of 8 MiB. But checking one file of 175 MB took 34 to 68 MB, probably a freed part in each
  of glibc's arenas. It now reads files 1 MiB at a time.
- **The result cache** needs nothing. **Wrong guess:** writing to it and restoring from it in parts were built, and their test
  showed that they could never run. The cache keeps only results of at most 16 MiB or a sixteenth of their input. Both were removed.

## Limits

- A tile must fit one node's scratch budget, or else its memory.
- If every input chunk spans the whole tile, as in a rechunk from time series to maps, each band needs all blocks. The spill is
  then read once for each band, and bands are as long as memory allows.
- A failed part starts the file again, up to four times. A killed owner leaves parts on S3 that only a lifecycle rule removes ([006](006-commit.md)).
- No test streams a file of over 5 GiB, or streams for a token's holder from end to end. The confined store's upload has tests of its own.
