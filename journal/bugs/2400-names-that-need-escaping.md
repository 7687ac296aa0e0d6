# 2400: A coordinate named `höjd` read as zeros

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of connectors, e06.

**How it showed.** Two years became one, since every date read as the epoch. Stores with different values passed for repeats.

**Cause.** zarrs read coordinates through an adapter that percent-encodes keys, found nothing, and gave the fill value. The check for absent chunks used another reader, and found them all.

**Fix.** zarrs' arrays no longer have a store. One function reads them, through the reader that nodes use, and the adapter is gone. It reads whole chunks, since zarrs checks no checksum of a part; that supersedes the second attempt of journal 813.

**Test.** `test_absence.py` has such names in variables, folders and DEST, on each kind of store. `test_damaged_labels_in_a_partly_filled_chunk`.
