# 3981: What the first sweep of DEST found

Subsystem: Updates and edits

The sweep is that of journal 3980.

## Fixed: a longer shape came before its labels

An update or an append of plain Zarr published coordinates' chunks and arrays' documents at the same time, and only the root after them. If it was killed with a coordinate's chunk still on its way, a reader without consolidated metadata found the longer shape over the old chunk. It got that chunk's padding as the new steps' labels, with real values beside them, and no error. For `time` the padding is the least 64-bit integer.

The older simulations have no coordinates, so they could not see it.

Coordinates now go first. On S3 that adds 5 requests and 10 round trips to an update (522 and 228 before), 6 and 10 to an append, and 3 round trips to other edits. Publishing them together with the chunks would cost none. I left that to the redesign, since the merge of attributes lies between the two steps today.
The planted bug `a-longer-shape-comes-before-its-labels` undoes the fix.

## Open, as expected failures

`Case::is_known_to_break` names them. None removes a file or gives a wrong value, but the first leads a user to do so.

- **A killed deletion can condemn a later overwrite of a repository.** Its tombstone is still on its way, and the result verifies. An overwrite then succeeds, under the same claim. The tombstone arrives, and Gridshift calls the confirmed result partly deleted, and advises finishing that. An update or an edit of any result keeps its claim too, so I expect the same there. The sweep does not try those after a deletion. A cure needs the tombstone to depend on the latest revision, as an entry in one log would.
- **`verify` can call a sound repository on S3 damaged.** An update is killed while it replaces the outline's copy of a coordinate. Uploads into the bookkeeping folder are not recorded, so nobody aborts that one. A later update brings the old bytes back, and with them the old `ETag`, and the late completion succeeds. Snapshots are not touched, and a job checks the outline's hashes before it commits. Outlines under the revision's own name would end this.
- **An update can be refused after a killed first run.** A coordinate's document has arrived and its chunk has not, and the source has grown since. The refusal is for earlier readers, though there was no root for any to open. Publishing coordinates first would cure it too, at the price of a step in every small job.
- **A new run can be refused after a killed run and a deletion.** The deletion finds no claim, and so revokes nothing. The claim then arrives, for the earlier request. A second deletion removes it.
