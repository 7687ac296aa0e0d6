# 2308: An append turned a lost chunk into values that passed `verify`

Subsystem: Updates and edits

**Found by** independent testing of stored results, c21, and of backups, f07.

**How it showed.** A result's last, partly filled chunk was lost. After the next append its steps were NaN or 0, and `verify` said "complete". With an older copy of that chunk, the advice led to the same end.

**The cause.** Zarr reads an absent chunk as its fill value, and only the first revision was checked for lost files.

**The fix.** Each file that the patch has read is compared with its record, and a lost one refuses the edit. A chunk that is replaced whole is not read, so a region can mend it. An older copy would pass for another program's change, so each edit records fingerprints of the last 50,000 files that edits have replaced. It costs a second read of the files that are replaced, in a folder.

**The test.** The first two tests of `tests/api/test_edits_of_damaged_results.py`.
