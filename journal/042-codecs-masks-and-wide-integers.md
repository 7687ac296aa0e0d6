# 042: Delta and Fletcher-32 codecs, masks, and integers above 2^53

Subsystem: Zarr, codecs and CF conventions

Status: partly superseded by [071](071-conventions-before-peers.md)

## The problem

An outside check of 60cf308 found a delta filter decoded in the wrong type, valid Fletcher-32 chunks
called corrupt, `min` and `max` rounded above 2^53, and three masks that differ from xarray's. Our random
tests varied values and geometry, but always wrote the same codecs and nearly the same attributes.

## Filters and checksums

We read numcodecs 0.16.6 filter by filter.

- **Delta** is `np.cumsum(stored, out=decoded)`. For all 121 pairs of our types, that gave the bytes of a
  sum in `np.result_type(stored, decoded)` that is cast afterwards. So int64 steps with uint64 values are
  summed in float64, and we do the same.
- **Two casts rounded wrongly** near a tie: 64-bit integers to float32 went by way of float64, and the
  `half` crate ignores the low 32 bits of a float64. Both were found by reading. Random values almost
  never land that near a tie, so they have tests with chosen values.
- **Fletcher-32** in zarrs 0.23 leaves out an odd last byte. We now have our own, of a dozen lines,
  registered as a plugin so that coordinates get it too. Adler-32 and CRC-32C were right.

Our first test of the delta fix passed on the old binary: differences of temperatures near 280 K are
exact in float32. It was replaced by one that stores chosen steps.

## The type of `min` and `max`

A result's metadata is written before any value is read, so its type cannot depend on the values.
These options were weighed, and only the last was built.

| Option | Against it |
|---|---|
| Always float64, and fail if an answer would be rounded | Dates in nanoseconds would nearly always fail. |
| int64 with a `_FillValue` | xarray turns masked integers into float64, and so rounds them again. |
| Always int64, with the least integer in empty cells | A month with no time steps reads as -9.2e18 in a complete result, where xarray's `resample` gives NaN. |
| **Integers, unless the result needs NaN. Then float64, and fail rather than round.** | Large integers with an empty period cannot be reduced in one request. |

Integers without a mask have no missing values, so the planner knows whether a cell can be empty: only
by an empty period or by `--min-count`. Times have NaT, and always stay int64. In a calendar that needs
cftime, xarray raises `OverflowError` on that NaT. It read the NaN that we wrote before as the epoch,
which is a plausible date, so the error is the lesser harm.

Sums, means and variances of these integers were already exact, except that times with a `_FillValue`
were rounded to float64 first. Quantiles are defined on float64 values, and stay so.

## Masks

**Correction: the next two paragraphs describe a mistake.** Our first assumption was right. We copied a fault of
xarray 2026.9, which 2026.12 has fixed, and so version 0.2.0 averaged fill values. A mask is now compared at the
precision of the stored type, and a number given as text masks. See [071](071-conventions-before-peers.md).

The rule is xarray's, quirks included. We had assumed that a mask is rounded to the array's type. It is
not: xarray compares in float64, so `missing_value: 1e20` masks nothing in a float32 array.

Python writes an infinite `missing_value` as a bare `Infinity`, which is not JSON. We read it as the
string `"Infinity"`, and wrote that back, and text masks nothing. Now the two are kept apart, and the
number is written as `1e999`. That is valid JSON, and Python reads it as infinity. A parser that rejects
numbers out of range, as `serde_json` does, cannot open such a result. It could not open the source either.

Every element is compared with every masked value. A list of over 256 distinct ones is refused, since a
faster search would add code to every kernel for arrays that we have never seen.

## The search

`test_random_codecs.py` and `test_masks.py` compare with zarr-python 3.1.6 and xarray 2026.9.0. After the
fixes above they found two more defects, neither of them silent:

- Blosc was refused among the filters of Zarr v2, where it stands if a checksum follows it.
- xarray could not open a rechunk of v2 bytes with `_Unsigned: false` and a fill value above 127.

With those fixed, 1,200 lossless chains (three regions each), 3,200 chains with filters that change values
and 2,400 masks and packings passed. 400 checksums had passed before. `make test` draws 60 of each, and 20
checksums.

At first the filter test skipped any chain on which zarr-python raised `TypeError`. A mistake in the test
raised it for every Zarr v2 array, so none was tried. It no longer skips on that error.

Left out: a float that a filter casts to an integer type too small for it, where NumPy's answer depends
on the processor.
