# 772: A glob failed beside a harmless broken link

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Status: partly superseded by [776](776-a-link-that-is-named-as-a-year.md)

**How it showed.** Since [812](812-years-that-a-glob-passed-over.md), `*/t2m.nc` failed beside a broken link to `notes.txt`, or beside `latest`, whose year had been removed. 0.5.0 answered both.

**Cause.** Only the link was looked at, and not what it names.

**Fix.** A link is passed over if its target has a file's extension, or is a neighbour that the glob matches too. Such a neighbour is itself reported if it is a broken link.

**Still open.** Any other link may lead to a disk that is not mounted. Passing over names without digits, among folders that are years, was weighed: it would lose a year that is linked as `current`.

**Cost.** A lost folder that is named like a file, as `2001.nc/`, is passed over again, but see [776](776-a-link-that-is-named-as-a-year.md).

**Test.** `test_a_broken_link_that_never_led_to_a_file_of_the_glob_is_passed_over`.
