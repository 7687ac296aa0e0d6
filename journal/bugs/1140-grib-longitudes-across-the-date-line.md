# 1140: GRIB longitudes across the date line were shifted by 360 degrees

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**The problem.** A row from 160 to -170 was labelled -200 to -170, so the cell nearest to 175 was the one at 190. Whenever the last
longitude was not above the first, 360 was taken from the first, even if the last was negative.

**What ecCodes does.** We compared 36 rows in each edition with ecCodes 2.50. It keeps the first longitude unless the last but one would pass 360,
and then overwrites the last label with the stated one. cfgrib sorts those labels and not the values.

| Stated | cfgrib | Now |
|---|---|---|
| 160 to 190; 180 to 170; 100 to 40 | 160 to 190; -180 to 170; -260 to 40 | The same |
| 160 to -170, in edition 1 | -170, 160, 170, 180: each value is one cell off | 160 to 190, as in edition 2 |
| 350 to 10, by tens | 10, 350, 360: wrong too | -10 to 10 |
| Any row that runs west | Mirrored | The labels of the same row running east, reversed |

**Wrong guess.** That "cfgrib's labels" could be the rule. They are wrong for the very row that was reported.

**The choice.** The western end keeps its value, unless the row would reach 360. That equals cfgrib in every row that cfgrib labels rightly, and never jumps.
The ends are put in this form when the grid is read, so -10 to 10 in edition 1 and 350 to 10 in edition 2 are one grid. The index of GRIB files has a new format.

**Test.** `test_each_cell_has_its_own_longitude`.
