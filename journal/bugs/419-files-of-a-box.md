# 419: A formula of NetCDF and Zarr sources failed if their chunks differed

Subsystem: Plans and the planner

**How it showed.** While trying requests on 16,437 files: the sum of NetCDF files and a Zarr store with other chunks failed with "a task has the files of all its input chunks". So did the daily maxima of some days.

**Cause.** A task listed the files of its selection. But a box is read whole, and may reach beyond that.

**Fix.** A task lists the files of its input chunks.

**Cost.** None.

**Test.** `test_a_box_may_reach_into_the_files_of_another_sub_shuffle`.
