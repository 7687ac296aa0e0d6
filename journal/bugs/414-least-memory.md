# 414: The advised `--memory` was too small for mixed files or a local cache

Subsystem: Memory and disk budgets

**How it showed.** A job whose later files alone were compressed was accepted, and then failed for memory (h10). With `--local-cache`, the advised `--memory` was refused again (h17).

**Cause.** The estimate sized the largest sub-shuffles with their own files only. And it gave the memory that jobs need, of which the cache takes a part first.

**Fix.** The largest sub-shuffles are sized with all files of their stage. The advice, and `plan`'s `least_memory_bytes`, add the cache's part.

**Cost.** If the largest sub-shuffle and the costliest file do not meet, the estimate is a little too high.

**Tests.** `test_the_least_memory_is_that_of_the_file_which_takes_most_to_decode`, `test_the_advised_memory_is_enough_beside_a_local_cache`.
