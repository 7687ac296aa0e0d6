# 2428: Damage that leaves the bytes of a sound file

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

The list of known bugs reopened three limits. Each was looked at again for a fix.

| Row | What can now be noticed | What has the bytes of a sound source |
|---|---|---|
| W16, files that lost steps | A GRIB file cut between messages, or a NetCDF file without its last records, leaves a gap before the next file (journal 2407). | The last file, cut so, is a shorter download. Zeros among packed values are values. |
| W17, a lost scalar label | An absent chunk needs two looks that agree (journal 2401). | zarr stores no chunk for member 0, so its store equals that of member 7 without the chunk (journal 1122). A refusal would hit every store of the CDS's ERA5, which has `number` 0. |

W33 stays open. A range in floats on packed integers may mean stored or unpacked values, and where both are possible the reading is CF's (journal 1202). With a scale of 10 and the range 0.0 to 1000.0, a flag that only the other reading excludes passes as data. That can be detected: the default could check both readings. No such fix has been tried.
