# 1761: Two siblings of fixed wrong answers, and steps in several units

Subsystem: Tests, simulation and outside checks

Kind: measurement

Each kind of wrong answer that 0.7.0 fixes in joins, ranges, NetCDF results and functions was tried again in another form, mostly with an operator or a format that came later. Of 43 such requests, two were wrong.

**A Zarr store that lacks a variable.** In a set of yearly stores, that year vanished, as it once did in NetCDF (journal 1142). The check was shared, but a store reads only the labels of the queried variables.
So the store without the variable seemed to have no dates. Such a store now reads the labels of all its variables, as it does for `describe`. The tests of NetCDF and GRIB run on Zarr too.

**Rolling spreads and counts** kept `units_metadata: "temperature: on_scale"`. They now take it from the plain reduction, as they did their units.

**Forecast steps in hours and in days** were refused, though xarray writes them so. The join now restates whole numbers in the shortest unit of any file. Fractions would be rounded, and bounds state no unit, so both are still refused.
