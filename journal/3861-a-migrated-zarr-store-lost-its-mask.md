# 3861: A store lost its mask in `zarr migrate v3`

Subsystem: Zarr, codecs and CF conventions

**Problem.** The tool writes a `zarr.json` beside each `.zarray`. It leaves the dimensions in `_ARRAY_DIMENSIONS`, and the mask in `fill_value`, which masks only in format 2. The reader preferred `zarr.json`, so a mean of 285.47 became -143.05. xarray refuses such a store, unless it is given `zarr_format=2`.

| Option | |
|---|---|
| Read `zarr.json` with the meaning of format 2 | Wrong. The tool turns a fill value of null into 0, so integers packed with `_FillValue=0` and integers without a mask get the same document. |
| Refuse | Right, and the least code. But a reader of somebody else's archive cannot change it. |
| Prefer `.zarray` | Reads old shapes and packing once a program has changed only `zarr.json`. |
| **Read both, and use `.zarray` if they agree** | Chosen. |

Only shapes, dimensions and attributes are compared. A change of type, chunks or codecs makes the array anew, which removes both documents. An array that was added later in format 2 is found as well.

The second listing is made only if some array has the chunk keys of format 2, which the tool always keeps, or has `_ARRAY_DIMENSIONS` and no names. So other stores cost no further request.

Without `.zarray` the array is refused, with the repair. Adding `dimension_names` alone makes xarray open it, unmasked; that is still refused while `_ARRAY_DIMENSIONS` is there and the fill value is a number other than 0. An edit of a store with both formats is refused, since it would outdate one.

**A wrong guess.** A stale `.zmetadata` seemed a third case. The tool refuses consolidated stores, and the reader never takes an array's metadata from that copy.
