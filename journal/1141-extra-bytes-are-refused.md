# 1141: Bytes that could hold a lost GRIB message or NetCDF record are refused

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Supersedes 770, 771, 777 and 811, and the first two cases of 769.

**The problem.** Zeros in place of a GRIB message, and records that a killed writer left uncounted, look like padding. Four entries each added a guess: holes in the labels,
recurring lengths, leading bytes, smoothness. The 235 lines still passed 82 of 492 damaged GRIB sources, and refused some sound NetCDF files.

**The choice.** Only the length counts. Such bytes are refused unless `--extra-bytes padding` is given. The finding is in the file's index, and is judged for each request
and each source, so a finished result or a cache does not answer a request without the option.

| Format | Refused | What real writers leave, and passes |
|---|---|---|
| GRIB | 84 zeros or more, the length of a constant field of edition 1 | Alignment to 64 bytes or less; ECMWF's padding of each message to a multiple of 120 |
| Classic NetCDF | A record's length or more, past the counted records | The library leaves nothing, on disk or in memory, unless it was told to begin with more memory than the file needs |
| NetCDF4 with an unlimited dimension | Anything past the end that the superblock states | Zeros up to a multiple of 64 KiB, in a file that was made in memory |

NetCDF4 was not known to be affected. We killed a writer after 9 steps, of which it had synced 3. The file had 24,000 bytes past its end, and netCDF4 and 0.6.0 both read 3 steps.

**Weighed.**

- *The file's own shortest message as the threshold.* A dry day's rain is a constant field, and far shorter than its neighbours.
- *Any block at whose multiples all messages start.* With every second message lost, the others start at multiples of twice the block. So 512 and 4096 need the option.
  120 is safe: a lost message and its padding take at least 120 bytes, which is never padding.
- *Passing zeros where the time coordinate would have to rise.* It reads the extra bytes, helps only files made in memory, and is one more guess.

**What the bytes cannot tell.** In each case the damaged file is, byte for byte, a sound one. A GRIB file that was cut at the end of a message. Zeros inside a message's values,
since GRIB has no checksum. A zeroed constant field of 84 to 119 bytes that brings the message before it to a multiple of 120. Steps that a killed NetCDF writer had not yet written out.

**Tests.** `test_extra_bytes.py`.
