# 991: Whole analyses compared with xarray

Subsystem: Tests, simulation and outside checks

Kind: measurement

What else was compared, in the search that found journals 985 to 990. No value differed but for the reasons that the reference gives.

| Cases | What |
|---|---|
| 940 | Analyses, keywords, and results as the input of a second job: Zarr, NetCDF, a file for each year and memory. In three calendars, with packed integers, bounds, lead times and a curvilinear grid |
| 230 | Random command lines, with `--expr`, `--weights`, `--sel`, `--by`, `--over`, `--min-count` and `--compact` together, as Zarr and as NetCDF |
| 160 | Indices beside their definitions and xclim's percentiles: five calendars, nine frequencies, days that are stamped at any hour, parts of years |
| 864 | Spellings of a date, as a label, an end of a slice and the nearest |
| 48 | The bounds, units and `cell_methods` of NetCDF results, and whether CDO finds their variables |
