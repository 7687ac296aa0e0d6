# 306: A lost chunk of a coordinate read as the fill value

Subsystem: Zarr, codecs and CF conventions

Status: partly superseded by [1122](../1122-lost-zarr-label-reads-as-zero.md)

**How it showed.** A year was dated at the epoch, and area weights became 1 (e02). An array without its `zarr.json` was left out.

**Cause.** zarrs reads an absent chunk as the fill value, and only data went through our own check. An absent document meant that there was no array.

**Fix.** A dimension's labels are distinct, so zarr can have omitted only a chunk of one label, which must fit among the others. Any other absent
chunk fails the job. Auxiliary coordinates follow `--absent-chunks`, but for those of one element. In NetCDF, labels that were never written are
refused. An absent document is lost if the consolidated metadata has a copy.

**Cost.** An auxiliary coordinate with a chunk of only zeros or NaN needs `--absent-chunks fill`. A lost scalar cannot be told from an omitted 0.

**Test.** `tests/formats/test_zarr_coordinates.py`, and `test_times_that_were_never_written_are_refused`.
