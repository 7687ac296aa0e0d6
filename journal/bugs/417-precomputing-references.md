# 417: `precompute --fill` panicked on Kerchunk and Icechunk archives

Subsystem: Security, permissions and credentials

**How it showed.** `precompute --fill` panicked on an allowed Kerchunk or Icechunk archive, and so did a user's `plan --cluster` (i01).

**Cause.** Both open the source as a user's job would, but with the operator's access. An assertion forbids that, so that no user's job gets that access by default.

**Fix.** They ask for `ReadAccess::AnywhereConfined`. The assertion stays.

**Cost.** None.

**Test.** `test_references_that_users_may_read_can_be_precomputed`.
