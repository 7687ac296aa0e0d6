# 2310: No append worked once xarray had appended

Subsystem: Updates and edits

**Found by** independent testing with real files, h12.

**How it showed.** The call named `time/zarr.json` as another program's file, and advised moving it away.

**The cause.** [1922](../1922-a-result-that-xarray-has-changed.md) mends that case. But xarray also removes a chunk that it leaves without data, which still counted as a loss.

**The fix.** Where another program has changed a document, an absent chunk is no obstacle to the handover.

**The test.** `test_an_append_follows_one_by_xarray_that_has_removed_an_empty_chunk` in `tests/api/test_edits_of_damaged_results.py`.
