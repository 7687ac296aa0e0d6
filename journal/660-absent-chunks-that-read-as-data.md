# 660: Withholding metadata, so that an absent chunk of integers never reads as data

Subsystem: Committing and verifying Zarr results

Status: partly superseded by [942](bugs/942-floats-beside-a-withheld-array.md), [1920](bugs/1920-an-unfinished-count-read-as-a-number.md)

**How it showed.** After a failed rechunk of packed integers without a `_FillValue`, xarray read 280 K where the source had 290 (a08). Its siblings: booleans, which read as `True` or `False`;
narrow integers from a user's function; a `missing_value` under `_Unsigned`, or a valid range alone, which xarray does not apply; and dates that cftime decodes, where NaN is the epoch.
Results are always Zarr v3, whatever the source is.

**Cause.** Zarr reads an absent chunk as the fill value, and in these types every value may be data.

**Options.**

- *Declare a mask.* xarray then gives floats for a complete result, and loses each true value that equals the mask. A mask that is declared only until the end hides those values meanwhile, so a committed chunk would change.
- *Leave the array out of its group until it is whole.* The root would have to be replaced, which Azure cannot fence ([200](200-late-deletes.md)). And `open_datatree` would open with fewer years, without a word.
- *Withhold the array's document, and those of the groups above it.* Documents are only ever added, and a reader gets an error. This is the fix.

**Fix.** The sink names those documents, each with the sub-shuffles that it waits for. The claim stores them in `withheld.json`, and whoever ends the job publishes those that are due, as a claim publishes the others.
So after a failure each complete year's folder opens. `gridshift.open(partial=True)` reads the record, and gives such an array a type that has room for its gaps.
A count of -1 and the end of the range of 64 bits are never data, so the usual reductions withhold nothing.

**Cost.** Plain xarray cannot open such a result while its job runs, not even its floats, and after a failure only its complete groups. The job's end takes about ten more round trips.
A claim holds the record's greatest size, which raises three versions. A DEST that 0.5.0 began has its documents already, and keeps them. No byte of a complete result changes.

**Tests.** `test_an_uncommitted_chunk_of_integers_is_not_read_as_data` and the two after it; `withholding_job_paused_at_every_step_and_taken_over`, `withholding_close_paused_at_every_step_and_dest_wiped`.
