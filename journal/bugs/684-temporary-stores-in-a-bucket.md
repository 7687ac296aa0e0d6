# 684: A killed Python left temporary stores in a bucket

Subsystem: The Python client and the command line

**How it showed.** A Python that was killed left its temporary stores in a bucket for ever.

**Cause.** A later Python knows an abandoned store by its lock file ([413](413-temporary-stores.md)), and a bucket has no locks.

**Fix.** For such a store the lock file lies in the account's cache folder, under a hash of the store's folder.

**Cost.** A small file in `~/.cache/gridshift` while the store exists.

**Test.** `test_the_next_python_removes_what_a_killed_one_has_left_in_a_bucket`.
