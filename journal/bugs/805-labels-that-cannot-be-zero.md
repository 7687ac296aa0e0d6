# 805: A lost label read as a level of 0 hPa or as month 0

Subsystem: Zarr, codecs and CF conventions

Status: partly superseded by [1122](../1122-lost-zarr-label-reads-as-zero.md)

**How it showed.** With status 0, a Zarr store that had lost one chunk gave a level of 0 hPa, the months 0, 2, 3, 4, or the longitudes -15, -5, 0, 15.

**Cause.** Journals [306](306-lost-chunks-of-coordinates.md) and [583](583-sound-files-that-were-refused.md) took any absent label for an omitted 0 that was in order with the others,
and one or two labels are always in order. [725](725-what-a-lost-chunk-looks-like.md) compared stores without attributes.

**Fix.** The 0 must keep an even spacing of the others. A scalar, or one of two labels, is lost if it is a pressure in Pa or hPa, or if its `actual_range` leaves out the fill value.

**What is left.** A second reading confirms journal 725 for a label without such attributes. zarr 3 omits a 0 in both formats, also where the fill value is `null`, so the sound store and the
damaged one are the same bytes. Three rules were weighed:

- Refusing every absent scalar refuses each store that was made from GRIB, with its `number` and `step` of 0.
- Leaving it out takes that label from every sound result.
- Going by names, such as `level` or `month`, refuses `isel(level=0)` of levels that count from 0.

`write_empty_chunks=True`, which the README advised, does not help, since a store does not record it. Floats do: their fill value is NaN.

Journals [740](740-killed-coordinators.md) and [747](747-corrupt-chunks.md) hold too. A restarted node could count the kernel's OOM kills in `/proc/vmstat`, but Slurm and systemd-oomd kill with a plain SIGKILL.

**Cost.** The sound labels 0, 2, 3, 4 in chunks of one are refused, and so is a lone level of 0 Pa that zarr omitted.

**Test.** `test_a_lone_label_is_lost_if_its_attributes_rule_out_zero` and `test_a_lost_label_for_which_zero_would_be_off_an_even_grid`.
