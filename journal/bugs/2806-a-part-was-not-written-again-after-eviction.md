# 2806: A rechunk failed for space that caches held

Subsystem: Lost nodes, stragglers and coordinators

**Found by** independent testing of the core, b05.

**How it showed.** Eight nodes shared a volume for local caches and DEST. A rechunk into large files failed with "No space left", while the caches held much of it.

**Cause.** Several processes can count on the same free space. A whole file was then written again after an eviction, but a part of a streamed file was not: the wrapper did not know its offset.

**Fix.** Both kinds of folder now use one upload, which writes each part through the volume's account. The wrapper's own upload is gone.

**Test.** `test_a_part_of_a_large_file_is_written_again_once_caches_have_given_way`.
