# 3157: C code decoded a user's intermediate files inside the nodes

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, S3, which [2756](2756-users-chunks-were-decoded-in-nodes.md) had left.

**How it showed.** By reading: a user may write the files of an earlier stage in their DEST, and zstd read them in the node before their checksum was compared. That checksum can be forged.

**Fix.** A user's stage that reads such files decodes its input in children. That includes the archive which an anomaly reads beside them, at about twice the processor time for decoding.

**Left.** zstd still reads the records of a user's Icechunk repository in the coordinator. They are read between the steps of a commit, which a child would have to take over whole.
An archive that no user can write is still first decoded in the node, since the main job would otherwise take twice as long. `test_a_chunk_that_crashes_c_code_ends_no_node` is expected to fail.

**Test.** `test_a_users_intermediate_files_are_decoded_in_a_child`.
