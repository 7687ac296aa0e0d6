# 3064: Small finds of the random programs

Subsystem: Reductions, expressions and climate indices

**Found by** the runs of [3050](3050-the-random-programs-avoid-less.md).

| Seed | How it showed | Cause and fix | Test |
|---|---|---|---|
| 610000 | The extremes of grouped windows of booleans added up to true, where xarray has 2. | xarray pads windows with NaN, which makes numbers of them. They now count as after an empty period ([667](667-booleans-with-an-empty-period.md)). | `test_the_extremes_of_grouped_windows_of_booleans_add_as_numbers` |
| 610024 | `flags.round() // 0.1` was 9, where NumPy has 10. | Rounded booleans were float32, and are now NumPy's float16. | `test_rounded_booleans_have_numpys_precision` |
| 610002 | A NetCDF file named bounds that it lacked. | Joining variables with different times had dropped them, and the attribute came back with the stored labels. It is removed. | `test_a_netcdf_file_names_no_bounds_that_a_join_has_dropped` |
| 600045 | A grouped `fillna` of one group made a scalar of a key that the array has along time. | Only a new key becomes one. | `test_a_key_that_the_array_has_stays_along_time_when_its_only_group_is_filled` |
| 530002 | `differentiate` of unsigned or narrow integers failed the job. | The differences were taken in their type. They are floats, as in NumPy. | `test_a_slope_need_not_fit_the_type_of_its_integers` |
| 520000 | A variable that was renamed to a former coordinate's name became a coordinate. | The bounds still listed that name. The writer takes it out. | `test_a_variable_with_the_name_of_a_former_coordinate_is_no_coordinate` |
| 520011 | A Dataset or a concatenation lost a coordinate in a later reduction. | As in [2376](2376-coordinate-of-a-third-operand.md), but the conflict lay within another variable or part. The same fix applies there. | `test_a_coordinate_outlasts_the_conflict_within_another_variable_or_part` |
| 550082 | `rename` refused the name of a coordinate that a conflict had removed. | The same. | `test_the_name_of_a_coordinate_that_a_conflict_has_removed_is_free` |
| 630068 | A scalar coordinate was lost after a conflict with a squeezed step. | Only a step that was selected as a scalar made Python look for conflicts. | `test_the_scalar_of_a_squeezed_step_outlasts_a_conflict` |
| 590201 | Grouped arithmetic kept a coordinate as a scalar, which xarray repeats along time. | The same, for a grouped operand. | `test_grouped_arithmetic_repeats_a_scalar_that_a_conflict_had_removed` |
| 590183 | Joining dates over 292 years apart ended in an `OverflowError`. | xarray subtracts them as nanoseconds. Such labels are encoded from microseconds. | `test_neighbouring_dates_may_be_three_centuries_apart` |
| 550002 | `min` of booleans with `skipna=False` was float32. | It always got a mask. It now has one only if its input has. | `test_an_extreme_of_booleans_that_skips_nothing_is_boolean_unless_one_is_missing` |
| 570007 | `transpose` of a Dataset was refused for a coordinate that one variable lacks. | It was taken from that variable, and now is from the Dataset. | `test_a_dataset_is_transposed_with_a_coordinate_that_one_variable_lacks` |
| 520006 | `concat` refused parts with another auxiliary coordinate. | xarray stops comparing at a coordinate that only one part has, so the order mattered. The common ones now come first. | `test_a_coordinate_that_only_the_first_part_has_hides_no_difference_in_another` |
| 510086 | `concat` of two calendars with bounds ended in a `TypeError`. | Only labels without bounds were checked. | `test_parts_of_two_calendars_are_refused_also_if_they_have_bounds` |
