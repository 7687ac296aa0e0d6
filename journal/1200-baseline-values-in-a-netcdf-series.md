# 1200: A corrected baseline or threshold no longer joins a series of NetCDF files

Subsystem: NetCDF results

**Problem.** A recipe (journal 1080) has names and labels, and no values. A threshold that was stored again with another quantile, or a corrected base period,
gave the next year's file the same recipe. `open_mfdataset` then joined two computations.

| Option | |
|---|---|
| Hash the versions of the baseline's chunks | It refuses after a copy of the archive, after each append to a single file, and after a script has stored the same threshold again. |
| Compute the baseline in a second job, and hash it | It doubles the cost of most such requests. |
| Compute a neighbouring year again, and compare | The file would have to hold its plan, with its functions. |
| **Record hashes of values, and compare those that two files both have** | Chosen: `crates/formats/src/baselines.rs`. |

Nothing decides what "the baseline" is. A file records two kinds of values, each under a hash of what was read or computed:

- each input that does not run along time, such as a mask, a stored threshold or one step. The client reads the selected chunks before and after the job;
- each intermediate result that is made straight from the source. Its manifest already has the checksums, so that costs nothing.

Two files conflict if they have other values under one name. A year's own values have names that no other year has. `series=` overrides this, as it does a recipe.

**Cost.** A computed baseline is known only after the job, so that refusal comes late. The staged result is kept.

**Not seen.** Other values, if the baseline is also cut into other chunks or tiles, since its names then differ. And a correction that only one file's own steps use, which mixes nothing within a step.

**The last moment before a rename** (journal 1081) is closed too. The old file and the new one are swapped by `renameat2(RENAME_EXCHANGE)`, and a displaced file that is not the checked one is put back.
NFS has no such call, so there the moment remains.

Supersedes "What is not seen" in 1080.
