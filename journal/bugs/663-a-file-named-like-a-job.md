# 663: A user's file in CLUSTER was taken for a damaged job record

Subsystem: Running and watching a cluster

**How it showed.** `jobs/2019010120191231`, in a folder that was then given as CLUSTER, was moved to `damaged/`. So was such a file in `unfenced/`.

**Cause.** Any unreadable file with a job's name was taken for a damaged record.

**Fix.** A file in `jobs/` is removed only if it has a record's fields, or `claims/` has its twin. Any other is reported, and stays. It still gets a failed ending, since it may be the damaged record of a job without a twin,
whose client must be told. An unreadable file in `unfenced/` is only reported.

**Cost.** A few damaged records must be removed by hand.

**Test.** `test_a_cluster_leaves_a_file_that_is_named_like_a_job`.
