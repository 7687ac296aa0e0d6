# 2768: `doctor` left its folders, and was silent about hard links

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, X29 and S17.

**How it showed.** A scratch folder, CLUSTER or DEST that had not existed stayed behind. Nothing told an operator that the isolation of users needs `fs.protected_hardlinks=1`.

**Cause.** Only its files were removed, and the setting was not read.

**Fix.** It removes the folders that it has made, if they are empty, and names the setting beside a DEST on a file system. The rest of S17 is no bug: a function is a program by design, as `SECURITY.md` says.

**Test.** `test_doctor_removes_the_folders_that_it_has_made` and `test_doctor_tells_of_unprotected_hard_links`.
