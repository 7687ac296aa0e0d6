# 1920: An unfinished count read as the least int64

Subsystem: Committing and verifying Zarr results

Status: partly superseded by [1928](1928-three-misleading-values.md)

Corrects the exception in [660](../660-absent-chunks-that-read-as-data.md).

**How it showed.** In `promises.revisions --seed 22 --nodes 20`, one of 301 looks at a new result found -9.22e18 in every cell of `(t2m > median).resample(time="YS").sum()`.

**The guesses** were a race between the reader's look at the metadata and at the chunks, or a fault of the checker. It was neither. The record calls the look steady, and it came before the first commit.
The fill value of such an array is the least int64, and journal 660 had called that "never data", so its document was published with the claim. It happened in every such job. The look was rare only because the job is short.

**Why that number is no marker.** xarray does not mask it. Integers wrap, so the sum of two absent years is 0, and `max` or `> 10` pass over an absent year in silence. A `count()` of -1 for each absent year lowers a total just as quietly.

| Option | |
|---|---|
| Teach the checker the number | It would hide the fault. |
| Declare it as `_FillValue` | xarray would give floats for the finished result, and round wide integers. |
| **Withhold these documents, like those of other integers** | Chosen. It removes an exception. |

Two fill values still count as visible gaps: the least int64 of dates, which is NaT, and the -1 of a count beside values that read as NaN. So the main job is unchanged.
`gridshift.open(partial=True)` still shows a gap in 64-bit integers as the end of their range, beside `NAME_present`: float64 would round them.

**The cost.** xarray does not find such an array until its job has ended, which takes about ten more round trips.

**The test.** `test_no_uncommitted_integer_of_a_reduction_reads_as_a_number` holds an input chunk while it looks.
