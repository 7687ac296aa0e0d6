# 3151: The operator's update of a user's result kept its readers

Subsystem: Security, permissions and credentials

**Found by** independent testing of [2751](2751-the-operators-overwrite-kept-readers.md), y10.

**How it showed.** The operator updated a shared result from an archive that no user may read, and those with whom it was shared read the new values. That held for plain Zarr too.

**Cause.** Only an overwrite narrowed the list.

**Fix.** An update does too, unless the result's owner may read all its inputs, and so could have made it. A nightly update from an allowed archive therefore keeps its readers.
The first version compared only the inputs' names with the grants. Independent testing found that a link to an allowed archive then shut out the readers (n51), and that a link to a closed one, or another's private result, kept them (n52). Links are resolved now, and the check is the one that ends open jobs.

**Test.** `test_the_operators_update_from_a_closed_source_shuts_out_the_readers`, and the test after it.
