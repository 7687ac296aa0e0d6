# 2609: Two models of what a store must hold

Subsystem: Updates and edits

**The problem.** `test_store_model.py` drew histories of Gridshift's own results only, and had not been run against a release with known bugs.

**On 0.7.0** it fails with 22 of the 23 seeds that were tried.

| Bug | Found by the seeds |
|---|---|
| An update after `transpose` swaps tiles (c15) | 0 to 3, and ten more that fail in the same way |
| An update drops the days of a rolling archive (c02) | 4, and four more that fail in the same way |
| An append hides a lost chunk (c21) | 10 and 26. Seed 10 is now part of the test. |

**The second model,** `test_edit_model.py`, begins with a store that xarray wrote from a NetCDF file: a regional model with bounds, a grid mapping and packing, or named stations. The store has a group beside its arrays, and filters or shards. It lies in a folder, a bucket or a repository.
The test draws appends, regions, corrections in place, new variables, calls that must be refused, writes by xarray and Zarr, expiry, restores, and in a bucket kills. Both tests have fixed seeds.
