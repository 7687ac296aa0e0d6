# 939: What the checks of 0.6.0 cost the main job

Subsystem: The shuffle, and its speed

Kind: measurement

[The table](1507-measurements-of-earlier-releases.md#what-the-checks-of-060-cost) compares 64e7aab0 with eb45411e from a disk, and with 85f6e23f from `tmpfs`, on an idle machine:

    python -m bench.speed.one_machine --jobs p90 rechunk --formats zstd --no-dask --seed 7 --keep DIR

Each build ran once to warm up, and then three times, alternately. On `tmpfs` each of those figures is itself the median of three runs.

From a disk no cost can be told from the noise. From `tmpfs` the 90th percentile takes 1.5 times as long on one node, and 1.9 times on four, with 15 s more of processor time.
That fits [351](bugs/351-files-that-never-settle.md), which reads and hashes such a source again for each check. It was not profiled. Buckets were not timed.
