# 2267: Any 500 of Azure turned the safe copy off

Subsystem: Committing and verifying Zarr results

**Found by** the review against outside services, by reading (W21).

**How it showed.** After a mere timeout a node sent the block's bytes, which a gateway could repeat after a deletion.

**Cause.** Azurite refuses a copy with a 500.

**Fix.** Only a 500 without an error code counts as that refusal. Azure's own have one, and are retried.

**Test.** `test_a_copy_that_times_out_on_azure_is_repeated_as_a_copy`.
