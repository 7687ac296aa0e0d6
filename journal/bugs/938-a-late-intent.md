# 938: A paused leader left an intent file in a bucket

Subsystem: Committing and verifying Zarr results

**How it showed.** A leader was paused as it declared its intent, and woke after the job had ended. That empty file stayed in the slot's staging. No release had this.

**Cause.** While an intent stands, a sweep [leaves](../920-copies-under-a-record.md) it and the committed files to their publisher. But this one had arrived after the publisher was done.

**Fix.** If none of the committed files is staged any more, there is nothing to copy, and the sweep removes all. It costs nothing.

**Tests.** `test_zombie_changes_no_committed_byte`, `an_intent_that_arrives_after_the_publishing_is_swept`.
