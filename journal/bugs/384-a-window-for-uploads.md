# 384: Uploads timed out on a slow link

Subsystem: Slow, silent and unreachable stores

**How it showed** (g07). A rechunk of 166 MB to a bucket failed over 20 Mbit/s, and so did every resume.

**Cause.** All files were uploaded at once, and each had to be answered within 30 s of its start.

**Fix.** Uploads of 64 KiB and more wait in a window of bytes for each bucket, which grows while they take under 3 s and shrinks when they take
over 10 s. An upload times out once no piece of it has left for 30 s. One that waits for the window does so only if those ahead stop moving.
Either half alone is not enough: sockets' buffers hide the progress of many small files, and one large file can need minutes.

**Cost.** A new process begins with 3 MiB under way, so its first uploads take a few more round trips. Large uploads have connections of their own.
Where each takes over 3 s the window never grows, even if the link could carry more side by side.

**Tests.** `uploads.rs`; `test_a_silent_chunk_fails_its_job_in_time_and_a_slow_uplink_does_not`.
