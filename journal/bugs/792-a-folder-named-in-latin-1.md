# 792: A glob left out a folder whose name is not UTF-8

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Status: partly superseded by [794](794-latin-1-names-for-token-holders.md)

**How it showed.** `in/*/t2m.nc` left out the file in `höst` without a word, since that name was written in Latin-1.

**Cause.** A listing replaces bytes that are not UTF-8. No folder has the new name, and one that is not there counts as empty. A file with such a name already failed when it was opened.

**Fix.** The glob is refused, and names the folder. Locations are text, so it cannot be read.

**Cost.** None, since [794](794-latin-1-names-for-token-holders.md).

**Test.** `test_a_glob_does_not_pass_over_a_folder_that_is_named_in_latin_1`.
