# 233: `up` removed a user's files from the folder that became CLUSTER

Subsystem: Running and watching a cluster

**How it showed.** After `up .` in a project, `references/2019/paper.pdf`, `launches/sonde-17` and `declarations/2019` were gone (f06).

**Cause.** Clean-ups took any name that parsed for their own, and `2019` parses as a hexadecimal id. `damaged/`, `ended/` and the votes had the same fault.

**Fix.** An id is exactly 16 hexadecimal digits. A launch is an empty file with a name that `up` gives, a list of declarations must decode, and a copy in `damaged/` must be
named after a record. Refusing a used folder would have refused one that holds only `jobs/run.sh`, and left clusters that exist unprotected.

**Cost.** A job's id can no longer be typed without its leading zeros. A damaged list of declarations stays in CLUSTER.

**Test.** `test_a_cluster_removes_none_of_the_files_that_its_folder_held`.
