# 3820: An update of plain Zarr gives no key another meaning

Subsystem: Updates and edits

**Problem.** A notebook opened a result with xarray, and read it only after an update. With a start one year earlier it got the percentiles of 2001 under the label 2002. After repacking, values were 160 K off. Nothing ran at the same time. 0.8.0 took the documents away during the last step ([2602](bugs/2602-old-and-new-chunks-side-by-side.md)), which protects only readers that open then.

| Option | |
|---|---|
| Ask for `in_place=True` on every change of plain Zarr | Refuses the daily append and growth, which mislead nobody, and everybody would pass it. |
| Refuse whatever is not growth | Simple, but refuses other chunks, other names and every growing period of the `groups` layout, whose readers fail anyway. |
| New keys for each revision | Zarr has no key encoding with a prefix that stock readers know. That is what Icechunk is for. |
| **Model the earlier reader** | Chosen. |

**The model.** For each variable of the base, each key that both results use is classed by the sizes of its old and new chunk. A stock reader fails on another compressor, another decoded size, or a shard's index of another length. A chunk that may decode must hold the same positions, and then every field of the document outside the layout, the decoding attributes, and the labels must be equal. Rectilinear grids need no loop over keys: the kinds of keys are combined axis by axis. A chunk that vanishes reads as the fill value, which is refused where that passes for data.

xarray loads an index at once, so indexes are compared as labels. It reads other coordinates later with the old document, so they are compared as bytes with their encoding.

**Two steps.** An allowed change can open the way: chunks of 100 steps become 300, and then 100 again with shifted labels. So the provenance keeps what the readers of retired arrays hold, as digests, newest first, up to 24 KiB. A plain run tolerates 32 KiB more than its own record, which sets that bound. A result in groups retires its last period with each update, so it remembers only the last few dozen.

**Wrong guesses.** Of 297 existing tests of updates, 16 were refused at first. Two causes were faults of the check: a `_FillValue` of NaN was taken to differ from none, and the count of one quantile was taken to be labelled by it, which refused adding a second. The others changed the order of dimensions, slid a window, or put integers under the keys of floats, and now use a repository or an overwrite. I had expected a transposed result to be harmless, since its chunks have the same bytes, but their keys are permuted.

**Allowed on purpose.** Another statistic under the same name, labels and units: the reader gets the new values, as after a correction. Uncompressed chunks that become compressed are refused, since compressed bytes can have any length.

**Cost.** The planner reads the base's coordinates, and decodes each distinct one once. `plan --update` now makes the result's metadata, so that it refuses too.

**Tests.** `tests/results/test_update_meaning.py`.
