# 3523: C code decompressed users' Icechunk records in the coordinator

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known bugs, S3, which [3157](3157-intermediate-files-were-decoded-in-nodes.md) had left.

**How it showed.** By reading: a user may write the records of their repository, and libzstd read them between the steps of a commit. A file that crashed it would end each coordinator in turn. None is known.

**Cause.** The commit needs those records, so they could not go to a child.

**Fix.** They are decompressed by `ruzstd`, which is written in Rust, inside a boundary that catches panics. So are the inline chunks of coordinates that a commit compares.
It holds back a whole window before it gives any bytes, so the limit counts what it has decoded. A frame of a large window and small contents is still read.

**Cost.** One more dependency, whose ring buffer is `unsafe` code. It is slower than libzstd, and reads only metadata.

**Left.** An archive that no user can write is first decoded in a node, since a child takes 2.2 times the processor time ([1361](../1361-decoding-in-a-child-process.md)), and that would break the promised waits. `test_a_chunk_that_crashes_c_code_ends_no_node` is expected to fail.

**Test.** Those in `repository/file/frames.rs` compare it with libzstd, and check the limit and damaged frames. None can show the crash.
