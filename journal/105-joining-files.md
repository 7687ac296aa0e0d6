# 105: Joining NetCDF files that differ in packing, chunks and times

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Status: partly superseded by [303](bugs/303-repeated-steps-are-compared.md), [317](bugs/317-default-fill-value-in-integers.md), [1142](1142-a-variable-that-some-files-lack.md)

## The problem

Real sets are not one regular array. Chunks do not divide a month, ERA5's files each have their own scale, CMIP's restart their time units,
and some repeat a step. Each of these can give a plausible wrong answer.

## Choices

**Packing.** Quantiles are selected among stored integers, and scaled afterwards. If the files' encodings differ in any way, the reader unpacks each chunk
to floats, and the rest of the engine sees a plain array. Equal encodings keep the faster path. The choice is made for the whole set and not for
each selection, so that a year has one cache key. With the unpacking switched off, the test on packed monthly files fails.

A `scale_factor` of type `float` means unpacking in single precision, in the conventions and in xarray. A Zarr result could not say so, since JSON has only one
kind of float. Such variables are unpacked at the reader too.

**Chunks.** Along time, an input is one stored chunk, cut at the file's end and at repeated steps. The planner already had irregular axes. Along other axes, inputs end
where all files' chunks end, so that no stored chunk is decoded twice. The price is that one odd file can make every input a whole field.

**Versions.** Both caches find a chunk by its index, and trust it if its version is unchanged. A file's own version is not enough. When an earlier file is
added, index 10 can become another step of the same, unchanged file. Putting the list of files into the cache's key would have ended all reuse after each append.
So a chunk's version also covers its file's place in the array, and a digest of what the plan took from the file. Without the place, a test of this case fails.

**Changes.** As for Zarr (journal 031), a leader checks the metadata before it commits. A file with a new version is parsed again in a subprocess, and must have the same digest.
So `touch` is harmless, and steps that are appended to a planned file fail the job.

**Repeated steps** come from the file that starts first, with a warning. Times that overlap without being equal are refused: sorting them together would hide a second model run.

**The default fill value.** The NetCDF conventions make it missing where there is no `_FillValue`. xarray ignores that, and a half-written field then has a maximum of 9.97e36.
We mask it in floats. In integers we follow xarray, because writers do pack real values as -32767.

**Globs and access.** The policy checked a source's own path. `/data/*/x.nc` does not contain `/data/cluster`, but it matches there. So the folder before the first wildcard is checked,
and matching goes only through listings of that folder. The stores' listings silently leave out links that they may not follow, which here would be a missing month. File sets
have a listing of their own, in which such a link fails when it is opened.

**Skipped filters.** Each entry of the chunk index says which filters were skipped, and no checksum covers that. One flipped bit would skip the shuffle, and the chunk would decode to other
numbers of the right length. Only compressors may be skipped. A file without compression or checksums can still hold any wrong value, for every reader.

## Checked against

xarray, on random sets and on the NetCDF files of `iris-sample-data`, in the tests. Once by hand, also on all 76 CMIP6 sets of `esmvaltool-sample-data` 0.0.4: values, coordinates and bounds were equal.
That package needs Iris, so the tests do not install it.
