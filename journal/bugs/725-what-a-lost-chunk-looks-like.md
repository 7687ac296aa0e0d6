# 725: Sound labels, repeated steps and units that were refused

Subsystem: Zarr, codecs and CF conventions

Status: partly superseded by [890](890-what-was-given-back-too-freely.md), [1122](../1122-lost-zarr-label-reads-as-zero.md)

**How it showed.** Journals [303](303-repeated-steps-are-compared.md), [304](304-what-joined-coordinates-mean.md), [306](306-lost-chunks-of-coordinates.md) and [317](317-default-fill-value-in-integers.md) refused sound input that 0.5.0 had read.

**Given back.**

- A label 0 that zarr omitted among unordered ones, if it completes an even grid, as in 180, 270, 0, 90 ([890](890-what-was-given-back-too-freely.md) narrows that).
- Repeated steps that differ by a declared quantisation, or by a packing that cuts off. GRIB fields are decoded if their bytes differ, and may differ by their packing.
- More spellings of units, such as `N`, `°C` and `[m]`. `degrees_west` no longer passes for `degrees_east`.

**No fix is possible for the rest.** In each of these pairs the sound input and the damaged one are the same bytes, so every reader treats them alike.

| Sound | Damaged | What is done |
|---|---|---|
| A scalar coordinate of 0 | One of 850 whose chunk is lost | Read as 0. Nearly every store with a grid mapping or a scalar date has such a 0. |
| An auxiliary coordinate of zeros or NaN | One of hours or areas whose chunk is lost | Refused without `--absent-chunks fill` |
| The labels 0, 50, 60, 70 in chunks of one | 40, 50, 60, 70 without the first | Refused. So is 1, 2, 3, 0. |
| A least value that is packed as -32767 | A step that was never written | Refused without `--absent-chunks fill` |

An empty folder `c` would tell on a file system, but not after a copy, nor in a bucket. A `valid_range` that includes -32767 was not taken as proof: writers give the type's whole range without thought.

**Cost.** Files whose repeated steps differ by less than one step of their packing count as the same.

**Test.** `test_a_store_that_has_lost_a_coordinate_equals_a_sound_one` shows the first two pairs. `test_an_omitted_label_among_others_that_are_not_in_order`, `test_repeated_steps_may_differ_by_a_declared_quantisation`
and `test_a_repeated_field_may_be_packed_differently` show what was given back.
