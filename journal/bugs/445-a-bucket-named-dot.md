# 445: A bucket named `.` passed another bucket's grant

Subsystem: Security, permissions and credentials

**How it showed** (i06). `s3://./era/open` passed the grant of `s3://era/open`, and went to the default endpoint with the nodes' own key.

**Cause.** Grants compared whole URLs as paths, in which `.` vanishes.

**Fix.** Buckets and hosts are compared as text, and a name of dots alone is refused.

**Cost.** None.

**Test.** `a_dot_is_no_bucket_and_no_host`.
