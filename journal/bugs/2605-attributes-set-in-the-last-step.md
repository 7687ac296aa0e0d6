# 2605: Attributes were lost in an update's last step, and after a killed append

Subsystem: Updates and edits

**Found by** the list of known bugs, L16, and independent testing of [2331](2331-an-edit-given-up-among-its-documents.md).

**How it showed.** An attribute that was set or changed after the commit was gone once the step had been finished.

**Cause.** Documents are staged as a revision begins, and replaced any document that meant the same as the old one.

**Fix.** A revision keeps a copy of each document that it will replace. One that differs from its copy is merged three ways, and replaced only in the version that was merged. This retires the repair that Python made after an append. It costs two more reads of each document, and a write of each that changes.

**Test.** `test_an_attribute_that_is_set_during_the_last_step_stays`, `test_an_attribute_that_is_set_after_a_killed_append_stays` and the next.
