# 2363: Labels in other units were joined as numbers

Subsystem: Selections, labels and coordinates

**Found by** independent testing with real work, h03.

**How it showed.** Forecast days 3, 6 and 9 became hours 3, 6 and 9. In arithmetic, 1000 Pa met 1000 hPa.

**Cause.** xarray joins the labels, so the engine's check never saw their units.

**Fix.** `concat`, `merge` and alignment compare the units, in the engine's spelling. Labels that the user has recomputed are exempt, since `level / 100` keeps the attribute Pa.

**Test.** `test_labels_in_other_units_are_not_joined_as_numbers` in `tests/api/test_label_types.py`.
