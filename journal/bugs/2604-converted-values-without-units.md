# 2604: Degrees Celsius were appended to kelvins

Subsystem: Updates and edits

**Found by** the list of known bugs, X9.

**How it showed.** `(t - 273.15).to_zarr(store, append_dim="time")` succeeded on a store with `units="K"`.

**Cause.** Arithmetic drops `units`, and an attribute that only one side has contradicts nothing ([2311](2311-equal-written-or-refused.md)).

| Option | |
|---|---|
| Refuse all data without units | Breaks every correction, such as `t + 0.5`. |
| Refuse a conversion if source and store have the same units | Breaks a store that xarray made by the same expression, since xarray keeps the `K`. |
| Refuse values that are unlike the store's | A wet day after a dry month is unlike it too. |
| **Find the conversion in the request, and ask which side of it the store is on** | Chosen. |

**Fix.** A conversion is an offset of a scale of temperature, or a constant factor beyond 3. The edit is refused if the store's last values are closer to the unconverted ones. Units of one's own settle it. It costs a read of up to a million values of each side. A conversion inside a user's function, or by a smaller factor, is not seen.

**Test.** The last four tests of `test_edit_meaning.py`.
