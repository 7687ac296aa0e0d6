# 2602: xarray read old and new chunks of a half-installed update

Subsystem: Updates and edits

**Found by** the list of known bugs, W22.

**How it showed.** While an update or a region write replaced the chunks of plain Zarr, and for good after a kill then, xarray gave some years of each without a word.

**Cause.** Plain Zarr has no step that replaces two files.

**Fix.** All chunks and coordinates whose values change are first replaced by markers that cannot be decoded. No new chunk arrives before the last old one is gone.

| Option | |
|---|---|
| Withdraw the documents meanwhile | A growing result cannot be opened at all, Datasets that are open read on, and `to_zarr(mode="a")` takes a killed edit's store for a free place. |
| Remove the chunks | They read as the fill value. |
| **Markers** | Chosen. The result opens, and unchanged years can be read. |

Markers are staged before the commit, and moved like chunks, so the rules for late requests cover them. One changed file needs none. Nor does a chunk that only gains steps: an append knows that, and for an update a sandboxed subprocess decodes the partly filled chunks for up to 20 s. An edit that is given up first puts its chunks in the place of its markers.

**Cost.** Each changed chunk is staged and moved twice, and each update starts one more subprocess. After a kill the masked chunks are unreadable until somebody finishes the step. Longer updates overtake each other more often: of 2,000 simulated runs, 491 now have several updates that keep something, where the test asks for over 500. Three attempts to save requests gave 466, 498 and 495, and were dropped. The test now runs 400 more seeds, to check as many such runs as before.

**What cannot be fixed.** A stock reader that fetches one chunk before the whole step and another after it asks for nothing that could tell it so.

**Test.** `test_readers_of_updates.py`, `test_xarray_sees_no_half_of_a_killed_region`, and the simulation of updates, whose checker now refuses a mixture.
