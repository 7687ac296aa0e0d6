# 890: Lost labels, unwritten steps and other units were accepted again

Subsystem: Zarr, codecs and CF conventions

Status: partly superseded by [1122](../1122-lost-zarr-label-reads-as-zero.md)

**How it showed.** Three rules of [725](725-what-a-lost-chunk-looks-like.md) let damaged input through, with status 0. None was released.

- The labels 3, 4, 1, 2 lost their 4, and were read as 3, 0, 1, 2. So would the months of a water year.
- An unwritten step was averaged as the least value, if the `actual_range` ended at -32767.
- Files in `degrees_N` and `degrees_S`, or in `°east` and `°west`, were joined.

**Cause.** A 0 at one end of an even grid looks like a lost label at the other. An `actual_range` shows that some -32767 is data, and not that each is. The last two spellings fell back on plain degrees.

**Fix.** The 0 must lie inside the grid, or the grid must span 360 degrees. The `actual_range` no longer counts. The spellings are listed.

**Cost.** Sound input with the same bytes is refused again: the labels 3, 0, 1, 2 in chunks of one, and such a least value without `--absent-chunks fill`.

**Test.** `test_a_lost_label_for_which_zero_would_be_out_of_order`, `test_an_actual_range_does_not_show_that_every_step_was_written` and `test_labels_in_other_units_are_refused`.
