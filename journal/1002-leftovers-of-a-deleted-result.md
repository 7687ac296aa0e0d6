# 1002: A claim that comes back, a marker that stays, and an old file that arrives late

Subsystem: Deleting and overwriting

Status: partly superseded by [1003](1003-a-claim-is-written-only-once.md)

Follows up "What remains" in [1000](1000-late-requests-in-buckets.md).

**The seeds had moved.** 9242 and 91077 no longer failed, with nothing fixed: any added request shifts all later draws. A new search of the seeds up to 100,000 found the marker again (85605), and not the other.
The three seeds stay as a test, but what holds the fixes is `test_leftovers.py`, which forces each order with gates. Its tests of the three faults below fail without the fixes.

**A second tombstone.** A deleter reads a manifest and pauses. Another finishes, a user restores a chunk, a repeated put brings the claim back, and a third deleter gives it a tombstone.
The first knew its tombstone only by the claim's id, so it went on and removed the chunk.

| Option | |
|---|---|
| Creating the claim by an upload, which succeeds once | It removes the cause on S3. On GCS an upload needs a staged source, and Azure can repeat one. Not built. |
| Remembering the tombstone's ETag | On S3 both tombstones had the same bytes. |
| **A random number in each tombstone of a bucket** | Chosen. A deleter notes it before it reads any manifest, and stops at another. It costs one read. It also keeps a late delete of the first tombstone from the second. |

A file system gets no number: nothing repeats a write there, and two racing deleters both rename a tombstone into place.

**A marker on Azure.** Only a commit discards uncommitted blocks, so a deleter commits a marker wherever it sees one. A block can arrive after one deleter has finished that key. A second then opens a marker under the same tombstone,
and completes it after the first has ended. A second pass over the keys only moves that race, since it needs markers too, and a deleter cannot tell a harmless block from one that may be completed.
So **a marker is no longer data**. It does not make DEST occupied, a new claim or a deletion removes it by its version, and a publisher replaces one at its key. Only an object of a marker's length is read to find out.

**An old file at a free key.** No small rule keeps it from a reader of the next, unfinished result. Withholding all documents would, but a deleted DEST does not remember that it was used, and so every result would be unreadable until its end.
What was checked instead is that no job succeeds with it:

- Every chunk is written, also one without values, and only at a free key. So the old chunk either comes first and fails the job, or comes second and is refused. That also holds on versitygw if the refused completion is repeated.
- A resume had a gap. It verified the metadata, and then looked again for what to write, by presence alone. A coordinate that arrived between the two was neither compared nor written, and the job succeeded.
  Now whatever the verification found absent is published, which compares it.

**What remains,** each with an expected failure.

- The old file can be read from the unfinished result, until it is removed. The test repeats a block and its list on Azure. A stall inside a completion has the same effect and no test.
- If a gateway repeats the writes of the claim, the contents and a manifest, DEST holds a result again. A further deletion then takes a restored file with the committed bytes for that result's.
- **A revived claim keeps its id, and the protocol assumes that no id lives twice.** After these fixes, a search of up to 110,000 seeds (cut off after five minutes) failed in eight, and the five that were read all had one.
  A job that was paused over the deletion reports success for a result that is not whole (57885, 89410). A late delete of a record strikes the job that has joined the revived claim, so a chunk outlasts its result (36035).
  A paused job commits without the record of the contents, and `delete` then refuses (62957, 15460 and three more). Patching each is the wrong way. Creating the claim by an upload, or giving a joining job a new id, would end the kind.
