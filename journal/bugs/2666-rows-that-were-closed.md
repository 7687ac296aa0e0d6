# 2666: Known bugs of Python that needed no change

Subsystem: The Python client and the command line

| Row | Why |
|---|---|
| W32, P12 | Two base periods can give a stored threshold of the same bits, against which xarray counts the same sum differently: `test_a_stored_threshold_does_not_say_how_xarray_would_break_a_tie`. Gridshift's count is the exact one. A wider guard would refuse every round threshold, and one `astype` settles the refusals of the present one. |
| X12 | CDO's weights for a target from -9 and from 351 degrees hold the same numbers, to rounding: `test_a_target_west_of_greenwich_keeps_its_longitudes_if_it_is_passed`. |
| X15 | xclim converts 25 degC to 76.99999999999993 degF, and 1 mm to more than 1/25.4 inches. Gridshift has 77, and counts such a day as wet. |
| X32 | An object's `.encoding` is not applied, so no value is rounded by a packing that it has inherited. The manual now says so, and how to pass it. |
| X13 | `merge` and `cumsum` now give xarray's answers. `unstack` keeps a label that is NaN, where xarray drops its values. The manual says so. |
| W39, W40, W42, W43 | They have tests that pass, or are in the reference. Of seven expressions for W39 and W42, one differed: an array that is broadcast like a Dataset has another order of dimensions. The reference now says so. |
| X2, X4, X11 | See [2365](2365-rounded-dates.md), [2503](2503-weights-met-other-cells.md) and [2505](2505-holes-were-filled.md). |
| X31 | `groupby_bins` by a noisy raster of 721 by 1440 runs. The next file of a series is still refused if the year is selected before `convert_calendar`, until it has `series=`. Two regrids on small nodes were not tried. |
| T19 | A quarter of the random programs are computed in memory, and two tests restore the limit that the fixture lowers. |
