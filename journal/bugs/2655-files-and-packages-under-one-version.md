# 2655: Changed files and packages passed under one `version=`

Subsystem: The Python client and the command line

**Found by** the list of known bugs, W13.

**How it showed.** After a mask was corrected or a package upgraded, the old result was taken for current.

**Cause.** The fingerprint had neither. A lazy array of Zarr counted only by its shape.

**Fix.** It has the packages' versions, the values of lazy arrays that are sent, and the contents of the files that the trial only reads. An audit hook sees what Python opens, and a look at the open descriptors during calls sees what netCDF4 does. The files are hashed each time that the plan is written.
Any upgrade of such a package now costs a refused resume or a whole update. A file that the trial does not read still counts only through the version. Taking file names from the function's strings was rejected: a log that the function writes would forbid every resume.
At first the script counted too if the function warned, since Python reads it to show the line, so any edit forbade a resume (independent testing, z01). Files in `linecache` and those of imported modules are now left out.

**Test.** The three tests `..._is_another_request_under_one_version` in `tests/functions/test_identity.py`. Also `test_a_script_whose_line_a_warning_shows_is_not_a_file_that_was_read`.
