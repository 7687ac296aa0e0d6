# 2205: An update dropped what was added while it computed

Subsystem: Updates and edits

**Found by** the design review (L9), and independent testing: g06 and g07.

**How it showed.** An array that xarray added meanwhile vanished from the consolidated metadata. An attribute was lost.

**Cause.** DEST was looked at once, in planning. Nothing tied the commit to what had been seen.

**Fix.** The planner passes on hashes of the base's provenance and documents. The commit compares them, and looks for other arrays again. After a difference `run --update` plans again, and keeps what it has computed.
An update that finishes a killed one also takes the attributes that were set since.
Merging during the last step would have the coordinator parse users' documents and change files that the commit names, so an attribute that is set then is still lost. The check reads each document once more.

**Test.** `test_what_is_added_while_an_update_computes_stays` and `test_an_attribute_that_is_set_during_the_last_step_stays`.
