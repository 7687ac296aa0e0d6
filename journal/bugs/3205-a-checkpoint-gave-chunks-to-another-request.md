# 3205: A checkpoint gave finished chunks to another request

Subsystem: Lost nodes, stragglers and coordinators

**Found by** independent testing of jobs and checkpoints, j01 and j02. No release had this.

**How it showed.** A job into an Icechunk repository was stopped. An overwrite or an update with other names for its variables then committed the finished chunks under their old names. With swapped names, each variable held the values of the other. A function without a version likewise kept tiles of its earlier run.

**Cause.** Since [2807](2807-checkpoints-between-jobs.md), the finished chunks of a repository pass from one revision to the next. The key of a checkpoint covered the values of a task, but neither the names of its files nor whether its function has a version.

**Fix.** The key also covers the recipe by which an update keeps a manifest, so both follow one rule. A task that has no such recipe keeps its checkpoints to its own job.

**Test.** `test_a_repository_takes_no_finished_tile_under_its_old_name` and `test_a_repository_takes_no_tile_of_a_function_without_a_version`.
