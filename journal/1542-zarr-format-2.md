# 1542: Zarr format 2 is a translation of the documents of format 3

Subsystem: Zarr, codecs and CF conventions

**Problem.** Many readers and catalogues still take only format 2.

A second writer would have repeated coordinates, groups and attributes. So the documents are made as before, and `zarr/write/v2.rs` translates them. Python translates them back.
The commit protocol did not change: it compares documents through `MetadataFormat`. Three things do not translate.

| | Options | Choice |
|---|---|---|
| Shards | | A chunk is a file. A year of the main job then has 90,000 files, and not 1,892. |
| The `transpose` codec | `order: "F"` serves only a reversal. A copying stage keeps the order of its input. | The encoder transposes. |
| The fill value, which xarray masks in this format | With -1, xarray would read every count as float64. | Integers without a mask have `null`. An absent chunk would then read as 0, so their `.zarray` is withheld (journal 660), and `.zmetadata` with it. |

The root's `.zgroup` is published at once, unless its groups are periods. Otherwise `zarr.open` on an unfinished result would create a `zarr.json`, which hides format 2 for good.

**`consolidated=False`.** Accepting it and writing the copy anyway was tempting, since `gridshift.open` read only that. But people ask for it because they will edit the store, and a stale copy hides their edits.
So there is no copy, and Python lists the result. One bit of a group's digest records that, so that `verify` still notices a copy that was lost.
