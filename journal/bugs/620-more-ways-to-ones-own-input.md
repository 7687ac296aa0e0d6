# 620: An overwrite destroyed its input through coordinates, the web or xarray

Subsystem: Deleting and overwriting

Status: partly superseded by [680](680-inputs-on-the-web.md), [685](685-a-link-deep-in-an-array.md)

**How it showed.** An overwrite still destroyed its input if only a coordinate led into DEST, if DEST was read from a web server, or if a copied xarray object lay in a bucket,
behind references, or behind links to single chunks. `delete` missed a job whose source link had been moved since an earlier search.

**Cause.** Labels are copied when a job is planned, so no plan names their files. A web address does not say what it shows. Python looked only for local folders.

**Fix.** The planner compares the coordinates' objects with what will be replaced. A web address, or another name of an Azure container, that has a place's last name is compared
with it by content: the claim of a folder, or the end of a file. So is a source on the web, whatever its name. Python follows an object's store to its bucket, references or links. Every search resolves an array's first names again.

A job whose source is overwritten while it runs fails as for any change of its source, and needed nothing.

**Cost.** The protocol's version rises. An exact copy of DEST on a web server is refused too. References to a server that shows DEST under another name are a known issue: any folder of any target could be it.

**Test.** `tests/faults/test_own_data.py`: the tests of coordinates, of the web, of copied xarray objects, and of a moved link.
