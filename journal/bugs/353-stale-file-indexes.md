# 353: A cached NetCDF header missed an edit

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** A header was edited twice through a memory map, 3 s apart, and described in between. All later jobs used the old `scale_factor` (h05).

**Cause.** An index was cached after 2 s, and its file was not written back first.

**Fix.** It is cached after 10 s, the default `--settle-time`, and after a write-back.

**Cost.** A new file's header is read by every plan for 10 s, and always on `tmpfs`. The cache has new names, so it starts empty.

**Test.** `test_a_second_edit_of_a_header_through_a_memory_map`.
