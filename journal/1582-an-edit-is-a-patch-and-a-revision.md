# 1582: `append_dim`, `region` and `mode="a"` are a patch, applied as a revision

Subsystem: Updates and edits

**The problem.** New steps seldom fit the store. A month ends inside a shard, its dates may count in other units, and the store may be packed or have any codec.

Only the last option was built.

| Option | |
|---|---|
| An update whose plan is `concat(store, new)` | It reads what it replaces, so after a kill it would append twice. The recipes of the old sub-shuffles change too. |
| Owners write at an offset in the store's layout | The fastest for terabytes. But the planner would have to take any layout and codec, and owners would have to merge the edges. |
| xarray writes the result into the store | `verify` and `delete` would no longer know the files, and two at once lose data. |
| **The job writes a result of its own, Python makes a patch, and the engine applies it** | Python writes through zarr into an overlay, so the store is untouched until all is known to fit. Files that fit as they are, such as those of a new variable, are not decoded. |

In plain Zarr the patch is a revision, whose manifests list the files that stay and the new ones. So it has an update's commit point, redo log and fences, and no protocol of its own.
The files that stay are listed anew in manifests of 10,000, or a daily append would add one manifest to copy each day. In a repository the patch is a snapshot on the one that it was made for.
A caller that loses a race makes its patch again, and does not run its job again.

**Stricter than xarray.** Each converted block is decoded again and compared, which finds an overflow of the packing and a date that the units cannot hold, by one rule. Labels under an explicit slice must be the store's.

**An update after an edit is refused.** It would remove every file that its own plan does not name, and the source of an appended month may be gone.
