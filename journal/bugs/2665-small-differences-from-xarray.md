# 2665: Small differences from xarray, and sound requests that were refused

Subsystem: The Python client and the command line

The tests are in `tests/api`.

| Found by | How it showed | Cause and fix | Test |
|---|---|---|---|
| The known bugs, X13 | `unstack` after `concat` had another order. | Only one part's levels counted. They are joined as in pandas. | `test_concatenated_cells_are_unstacked_in_xarrays_order` |
| W41 | A coordinate had the axes of the larger operand. | That goes first in a plan. The planner now follows `order`. | `test_a_shared_coordinate_has_the_axes_of_the_first_operand` |
| An expected failure | A Dataset's `weighted` dropped a disputed coordinate. | The weights now lose theirs. | `test_a_weighted_dataset_keeps_a_coordinate_on_which_its_weights_differ` |
| Seed 310145 | Grouped arithmetic along a dimension without labels was refused. | All axes from one source had to be the same. Now only two ranges, or two lists, of one source must. | `test_stations_without_labels_meet_the_means_of_their_groups` |
| Seed 310026 | `chunk(time="year")` was refused after `groupby`. | The rule outlived the dates. | `test_chunks_by_period_end_with_the_dates` |
| Seed 310039 | A key with a label that is NaN was refused. | NaN was unequal to itself. | `test_a_key_may_share_labels_that_are_nan` |
| Seed 310055 | `regions` refused names along `lat`. | They were taken for latitudes. | `test_a_dimension_of_names_may_be_called_lat` |
| Seed 310062 | A `ValueError` for variables with their own times and bounds. | Bounds were read before the join. | `test_variables_with_their_own_times_and_bounds_are_regridded_together` |
| Seed 310149 | 18 years with bounds, in groups by month, ran out of memory. | Each encoded coordinate kept a buffer of 512 KiB. It is copied out. | `test_decades_of_months_with_bounds_are_stored_in_groups` |
| Seed 310258 | A file named bounds that it lacked. | The join had dropped them, and not the attribute. | `test_a_file_names_no_bounds_that_a_join_has_dropped` |
| Seed 330005, with `regrid` as the last step | An indexer along `lon` cost that its bounds, so `regrid` guessed edges. | Its labels were sent without them. | `test_no_step_loses_the_bounds` |
| Seed 310269 | A scalar of uint64 was refused. | It now counts as int64. | `test_a_computed_unsigned_number_is_an_operand` |
| Seed 310319 | `concat` of one cell said that labels had changed. | Variables with other dimensions shared one digest. | `test_one_cell_of_variables_with_other_dimensions_is_concatenated` |

A test of [672](672-an-agreed-label-is-not-stored.md) demanded that a weighted Dataset lose its own label, which xarray keeps. It now demands that label, and xarray's whole result.
