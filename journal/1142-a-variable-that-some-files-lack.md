# 1142: A variable that some files lack, or that changes its edition of GRIB

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**The problem.** Each variable is joined from the files that have it (journal 105). A year whose file lacked the variable vanished, so `rolling` joined the years
on either side, where xarray has NaN. In GRIB the same happened when the edition changed, because the later fields got another name.

| Option | |
|---|---|
| NaN at the steps of all other variables, as in xarray | A sum of the lost year is then 0. Monthly means beside daily ones become 97% NaN. It needs the general join of data sets. |
| Refuse unless all variables have the same dates | One rule, but it refuses a folder of CMIP variables with different periods, which was documented to work. |
| **Refuse where the other variables show that this one should have the step** | Chosen. |

A variable is refused, when a request needs it, if another variable has a step that it lacks, and either

1. that step's file lacks it, and some file has both variables, or that file has dates and no variable along them; or
2. the step lies in a gap of this variable, at least its shortest interval from both ends. This covers a lost or renamed file among files of one variable each, and a lost message.

Both formats use `files/missing_steps.rs`. In GRIB it is applied to times and members. To forecast steps only rule 2 is, since a forecast's first file has no accumulations.
Rule 2 first asked that both variables have the same frequency elsewhere. That passed a year in which the only variable had another name.
References needed nothing: there the lost year is an absent chunk.

**Editions.** ECMWF's local numbers in edition 2 for `tp` and ten other parameters are now in the table, and member 0 of edition 1 joins no member in edition 2.
No table can know all pairs. So a variable of one edition is refused if one of the other edition has other times and may be the same: either has no name, or both have one name,
as `t2m` has at the surface in edition 1 and at 2 m in edition 2.

**Tests.** `test_whole_series.py`.
