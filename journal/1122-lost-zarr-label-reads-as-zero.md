# 1122: When an absent chunk of Zarr labels may be read as 0

Subsystem: Zarr, codecs and CF conventions

**The problem.** zarr does not store a chunk that holds only the fill value, which for integers is 0, and a store does not record whether it was written with `write_empty_chunks`.
So the store with member 0, and the store with member 7 that has lost that chunk, are the same bytes. So are the labels 0, 7, 11, 20 in chunks of one, and 2, 7, 11, 20 without the first chunk.
`test_a_store_that_has_lost_a_coordinate_equals_a_sound_one` and the test before it compare every file of such pairs. A reader is a function of the bytes, so it accepts both or neither.

Journals 306, 583, 725, 805 and 890 had each added a rule: order, nearness, even spacing, gaps in unordered grids, circles of 360 degrees, and which of these `--absent-chunks fill` lifts.
Five tests were expected failures.

**Options.**

| | Why not |
|---|---|
| Refuse every absent label | Every store made from GRIB has a `number` of 0, and every time axis that xarray appended step by step lacks its first chunk. |
| Refuse if the request selects or groups by it | Grouping that time axis by year is the main job. |
| Warn, and mark the coordinate | Nearly every warning would be about a sound store, and a rechunk would change attributes. |

**Choice.** An absent chunk is the fill value only if it holds one label, and nothing that is stored speaks against that value. The labels must be in order with it,
and the steps beside it must be no further from the other steps than those are from each other, or an eighth for the lengths of months. With fewer than three labels there is no other step,
and only the attributes can speak: an `actual_range`, or the units of a pressure.

`--absent-chunks fill` no longer reaches a dimension's labels. It is given for the data of an ocean model, and it turned the months 1, 2, 3, 4 into 0, 2, 3, 4.

**Cost.** Sound labels in chunks of one are refused if they are unordered (180, 270, 0, 90), or if 0 is off their even spacing. The error says how to store the 0.

**Left,** and said in `docs/limits.md`: a lost scalar, and a lost label in whose place 0 fits.

**Supersedes** the rules for labels in journals 306, 583, 725, 805 and 890.
