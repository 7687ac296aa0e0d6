# 4352: What a tester found in series, gaps and functions

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

The refusals of [4263](4263-the-last-missing-files.md) were tried on sound use, and the surprises also with 0.8.0.

| Tried | Found |
|---|---|
| 74 yearly series | A year that is selected *first*, and then gets a centred window, weeks or an anomaly, was refused once the source had grown. 0.8.0 took it. And half a year that a mask had picked was still taken for whole |
| 21 kinds of files with bounds | An hour's maximum every three hours was refused even with `time_gaps="recurring"`, if there was only one day of it |
| 10 lists of lead times | Steps of 1, 3 and 6 hours were refused if none of the three made up half of the list |
| 40 updates that grow and are corrected | No wrong refusal. [4351](4351-padding-hid-a-loss-from-an-update.md) has the losses that passed |
| 12 appends and regions, 24 functions that test files | Nothing |

**Series.** The check planned the old period with all selections of dates removed, so a window reached past the year that the user had selected. A record now keeps those selections, and the check puts them back.
A mask has become positions by then, and nothing says what it would pick of the new steps. If the old period cannot be planned with the new positions, all steps count as picked. That refuses a window within a masked year, which a selection by label avoids.
If even that cannot be planned, the file is outdated if the source ended within a year.

**Lead times.** Runs of equal steps that only widen are no longer an uneven series. Each distance is compared with those beside it, so a missing step still shows.
