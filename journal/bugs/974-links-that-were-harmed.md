# 974: Links that a request read were replaced, and a `cp -al` backup was marked deleted

Subsystem: Deleting and overwriting

**How it showed.** A request read `t2m_*.nc`, which were symbolic links to earlier results, and wrote `t2m_{year}.nc` in their place. And after a `delete` on a full volume, a backup by `cp -al` was "partly deleted", with the advice to finish that.

**Cause.** Only the targets of the source's links were compared with the files to replace. And the tombstone of a full volume changes the claim's file in place, under all its names.

**Fix.** The links' own names are compared too. A claim with several names is not changed: the `delete` is refused.

**Cost.** Such a result cannot be deleted until there is a little space. Deleting it would have freed none.

**Tests.** `test_a_link_that_the_request_reads_is_not_replaced`, `test_a_delete_on_a_full_volume_spares_a_copy_by_hard_links`.
