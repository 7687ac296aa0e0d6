# 1640: The time axis is found by its units

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Files were joined along a dimension that had dates as its labels, and the climate indices wanted the name `time`. That refused WRF (`XTIME` or the text `Times` along `Time`), NEMO (`time_centered`),
the National Water Model (a scalar time in each file), CDO's absolute axis, and the CDS's `valid_time`, also beside its older files with `time`.

| Option | |
|---|---|
| A list of known names | The next archive has another. |
| An option that names the axis | The file says it already. |
| **The rule of CF: a time is known by its units** | Chosen. |

`cf/time_axis.rs` ranks a variable's dates: a dimension's labels, then an auxiliary coordinate, then a scalar. Among those of one kind, the one that `coordinates` lists comes first, then `axis = "T"`, then `standard_name`.
WRF's text and CDO's `day as %Y%m%d.%f` are restated as seconds since 1970 when a file is read, so nothing later knows of them. Python sees decoded dates, and `api/time_axis.py` picks among those.

A dimension is renamed as the variable's earliest file has it only if both are its time, or have the same labels.
A dimension whose own labels have units, such as a forecast's steps, is never the time axis of an auxiliary `valid_time`.
