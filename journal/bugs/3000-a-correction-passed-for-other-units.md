# 3000: A correction was refused as "other units"

Subsystem: Updates and edits

**Found by** the script of independent testing of stored results, c25, after [2604](2604-converted-values-without-units.md).

**How it showed.** Region writes of `t + 0`, `t + 1`, `t + 2` and so on were refused part of the way, as were `t + 32` and `t * 10`.

**Cause.** The check guessed twice. It took any offset of 32 and any factor beyond 3 for a conversion, and then asked whether the store's last values were more like the converted or the unconverted ones.

**Fix.** No value is read. An edit is refused only if its data has no units, its source has the store's units, and its arithmetic is a usual conversion *from* those units: `- 273.15` for kelvins, `/ 100` for pascals, `* 86400` for a rate per second. The expression then says one thing and the store's attribute another, and `assign_attrs(units=...)` settles it.

The search goes through masks and further operands, as in `(tmax + tmin) / 2 - 273.15` (independent testing, i06). A converted term beside one in the store's units is a correction. A first version folded all constants into one, and so missed `t - 273.15 - 0.5`, and refused `es * rh / 100` (o04, o05). Each constant now counts by itself unless another undoes it, and a product of two arrays with units ends the search.

**What it costs.** xarray keeps `units="K"` through `t - 273.15`. Appending the same expression to such a store is now refused until it is given those units (i03, cases 3 and 4). Its request and its attributes are those of the mistake.

**What cannot be known.** A conversion inside a user's function, an unusual factor, a converted term beside one in the store's units, and kelvins for a store without units. `t * 2` is the same request, on the same bytes, whether it corrects a sensor or converts to half-units; a store without units that holds 15 may hold degrees or an anomaly.

**Test.** `test_other_arithmetic_is_a_correction_whatever_the_values` and `test_a_store_without_units_takes_kelvins_whatever_it_holds`. The tests of 2604 now give each conversion a source in its own units.
