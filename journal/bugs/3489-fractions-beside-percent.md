# 3489: `combine_first` and `merge` joined fractions with percent

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python API, q03.

**How it showed.** One array held 0.8 beside 80, in units of `1`.

**Cause.** They compared units as those of labels, among which `1` is no unit.

**Fix.** `1` is refused beside percent, parts per million, `g kg-1`, a power of ten and the like. Refusing it beside any other unit would stop sound joins, such as CMIP's humidity in `1` with ERA5's in `kg kg**-1`.

**Test.** `test_a_fraction_is_not_filled_with_a_scaled_one`.
