# 3401: A consolidated root went on describing a group as it was

Subsystem: Updates and edits

**Found by** independent testing of edits, o02.

**How it showed.** After an update of `archive.zarr/monthly`, `xr.open_zarr("archive.zarr", group="monthly")` showed the old months. After an overwrite it decoded the new values with the old units.

**Cause.** xarray reads the root's copies of a group's documents, and nothing renewed them.

**Fix.** The command that has run the job replaces those copies in each group above DEST that has them. So do `wait` and every edit, by the same function, which retires the refusal of [3010](3010-edits-and-other-groups.md). It holds the root's lock of edits, so that updates of two groups both arrive. All else in the root keeps its text, `NaN` included.

| Option | |
|---|---|
| Refuse, as edits did | Stops everybody who consolidates after each update. |
| The coordinator does it | It would write outside DEST with the nodes' rights, and parse users' documents. |
| **The client does it** | Chosen. |

Independent testing of this fix found five faults. An edit of a group ignored the labels that it inherits (t01), which the refusal had hidden. The hidden result of another call was listed as a group (t06), and is now left out. A rectilinear group closed all others to stock readers (t05), and now loses its entries instead. The root got the writer's umask (t10), and now keeps its mode, group and ACL. A group that is a link was missed (t11), so both spellings of the path are followed.

**Cost.** Two reads after each job and each edit, and a listing of the group where a root lists it. A root that the client cannot write gives a warning, since the job has committed.

**What stays.** No client is there after a submitted job for which nobody waits. `wait`, a holder of a token and a plain run on a cluster do not look into a bucket, for which they may have no credentials. `test_a_submitted_update_that_nobody_waits_for_is_seen` is expected to fail.

**Tests.** `tests/results/test_groups_of_a_store.py`.
