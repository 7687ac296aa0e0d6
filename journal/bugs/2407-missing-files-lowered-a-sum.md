# 2407: Missing files lowered a sum without a word

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of earlier suspicions, g27 and W10.

**How it showed.** Three monthly files were gone, and the year's sum was a quarter too low.

**Cause.** Absent steps are not planned, so nothing counted them.

**Fix.** The catalog finds gaps between files, and the planner refuses what combines steps across one, unless `--time-gaps allow`.

| Option | |
|---|---|
| Refuse the source | It refuses copies, and years far from the gap. |
| Refuse every gap | It refuses an archive of summers. |
| Compare the periods' counts | One period, or a mean of everything, has nothing to compare with. |
| **Refuse a gap that does not recur, where a request would hide it** | Chosen. |

A gap recurs if no step of the series falls in that part of the day, week, month or year, and the series is long enough to show it. A gap inside one NetCDF file is its writer's choice. A missing first or last file leaves the very files of a shorter archive, and the same month missing in every year those of a seasonal one.
The first version took a gap of one whole month or year for such a part, since it ends where it began; its own unit test showed that.
The cost: two time slices under one glob, or one year's January, February and December, need the option.

**Test.** `test_irregular_times.py`, and the unit tests of `file_gaps.rs`.
