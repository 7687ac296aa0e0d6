# 1503: A large slice of time is cut in space only by its bytes

Subsystem: Plans and the planner

Amends [journal 1421](1421-commit-tile-and-file-chosen-by-bytes.md).

## The problem

Each month or year could keep 64 sub-shuffles in space, however small. Monthly means of twelve levels (1.8 GB) were 144 commits of 12 MB each, and a percentile of time series was 50.
A commit is about twenty syncs in a row, and the cores waited for them.

## The rule

A slice of time that reads 64 MB or more gets one sub-shuffle for each GB. Smaller ones are as before, so small tests keep their several commits.

| Single runs, four cores and a busy disk | Seconds before | After |
|---|---|---|
| Monthly means of twelve levels | 4.85 | 2.35 |
| 90th percentile of time series | 3.02 | 1.78 |

## What it costs

Parts that each ran on one node may now share a gang, and send blocks. A job that is stopped keeps fewer commits.

## Not explained

Journal 1421 saw a global mean go from 0.10 to 0.25 s in development builds. In an optimised build its log shows no wait for a timer: reading began 6 ms after the leader,
and the job ended 5 ms after its last tile. The two builds were not compared again.
