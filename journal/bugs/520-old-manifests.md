# 520: What 0.5.0 had committed could not be compared with its source

Subsystem: Sources that change, resuming and upgrades

Status: partly superseded by [1191](../1191-what-an-upgrade-keeps.md)

**How it showed.** The main job's DEST of 0.5.0 was accepted, and its resume then failed. An open job went on, but kept its old years even if their chunks had changed, or had been filled.
Only synthetic sources were tested, and they cannot change.

**Cause.** Versions had become SHA-256 ([341](341-sha-256-in-keys-and-versions.md)), so an old manifest could not be compared with its source. It also does not say whether its job could fill.

**Fix.** For an old manifest, the reader takes versions with XXH3, as 0.5.0 did. No cache holds such a version. The manifest counts as one that may have filled, and the final check no longer skips it.
Only the versions of stored chunks can be taken so. A plan on Zarr with a formula or a second stage is therefore off the list of [492](../492-what-an-upgrade-keeps.md), and is refused before anything is written.
Comparisons did not belong there anyway, since their rounding has changed ([262](../262-one-precision-for-each-value.md)). They stay on it for synthetic sources.

**Cost.** One request for each input chunk of an old sub-shuffle, in a resume and in the final check.

**Test.** `test_a_stored_source_is_compared_with_what_a_released_version_committed`, on a bucket that the real 0.5.0 left.
