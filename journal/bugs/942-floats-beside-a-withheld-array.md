# 942: Committed floats could not be read beside an unfinished array of integers

Subsystem: Committing and verifying Zarr results

**How it showed.** Since [journal 660](../660-absent-chunks-that-read-as-data.md), one mask of booleans or the bounds of time kept xarray from opening a result until its job had ended, and after a failure. The committed floats were out of reach too.

**Why the array itself has to wait.** A stock reader that has an array's metadata reads an absent chunk as the fill value. If every value of the type may be data, that is some committed chunk's content too.
So the metadata is there before any chunk, or an absent chunk never reads as data, but not both. A wider type would allow both, but a rechunk keeps the stored type. A chunk that cannot be decoded, written in advance, would be neither absent nor final.

**The cause for the floats.** xarray opens groups, and a group's document holds copies of all those below it.

**Options.**

- *A document that lists only the floats.* It looks complete, and a reader that has cached it misses a variable without a word.
- *No consolidated metadata in such results.* Every reader of the complete result would pay, and on a web server find nothing.
- *An empty group in the document's place.* Readers list it, find the arrays that have their documents, and warn. A job's end already replaces such a group ([870](870-an-empty-group-in-a-documents-place.md)). This is the fix.

**The fix.** The claim publishes an empty group for each withheld group that directly holds another array of the job. The root of a result with a group for each period gets none, or `open_datatree` would show an array in only some years.

A late claim must not put its empty group over the final document. It stages the group, looks that the key is free, and then moves it. The job's end publishes, sweeps the staging, and looks again. So a late move either comes before that look, or finds nothing to move.

**What stays open.** The array itself, and the floats on Azure, where replacing a document takes an upload that could arrive late and strike the next result. Each has an expected failure.

**The cost.** Such a claim takes about eight more requests, and the end of a job with withheld documents one for each. The group's attributes come only at the end.

**The tests.** `test_floats_are_read_while_the_integers_beside_them_are_withheld`, the one after it, and `late_blank_never_outlasts_the_release_of_its_document`.
