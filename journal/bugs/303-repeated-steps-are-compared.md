# 303: Files with the same times and other values: only the first was read

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Status: partly superseded by [1143](../1143-static-variables-and-shared-steps.md)

**How it showed.** Of a folder with several members or scenarios only the first was read, with a warning (a07). GRIB had the same rule.

**Cause.** Journal 105 took equal times for equal data.

**Fix.** The planner reads both copies, and refuses files that differ. Differently packed NetCDF files may differ by their rounding. Refusing every
repetition would have refused overlapping downloads, which were answered rightly. One case is not compared: a file that goes on from the last step of
the one before, as HadGEM2-ES's do with other values.

**Cost.** Each plan reads the repeated steps, up to 512 MiB of a variable. More are refused.

**Test.** `test_other_values_for_the_same_times_are_refused`, and `test_other_values_for_the_same_labels_are_refused` for GRIB.
