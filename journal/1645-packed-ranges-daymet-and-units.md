# 1645: Packed ranges, Daymet, and units

Subsystem: Zarr, codecs and CF conventions

**A range of whole floats on packed integers,** such as ROMS's -3.0 to 40.0 with a scale of 0.0005, was read as stored numbers (journal 1202), which left 44 of 65,536 valid.
It is now read as values if the packing was plainly made for it: the type has 16 bits or more, the stored reading leaves at most 256 numbers, and the other at least half of the type.
MODIS has stored ranges like that, such as 0 to 100, so the range must also start below 0 or have an offset. Other ranges are read as before.

**Daymet** lacks the last day of leap years. An index now takes a day that is absent as one that is NaN, so its period is NaN unless `skipna=True`. A series whose median step is over a day is still refused.
With `skipna=True` so are spells, which an absent day would cut, and longer gaps: my first version gave an absent year 0 days of frost.

**Units** came from a table of spellings.

| Option | |
|---|---|
| cf-units, which wraps UDUNITS | It has no wheels for aarch64. |
| **Pint** | Chosen. A few lines spell `kg m-2` and `degrees C` its way. It is imported at the first index. |
