# 2201: An update after `transpose` kept tiles at each other's keys

Subsystem: Updates and edits

**Found by** the design review, and independent testing of stored results, c15.

**How it showed.** The update replaced only the metadata. Tiles read as one another, and `verify` passed.

**Cause.** A recipe held only the key of the first file, which is the same in any order.

**Fix.** It hashes every key. Planning an update now formats each key of the result once.

**Test.** `test_an_update_may_change_the_order_of_dimensions`.
