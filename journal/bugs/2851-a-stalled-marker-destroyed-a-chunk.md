# 2851: A marker that stalled inside S3 destroyed the chunk of a rerun

Subsystem: Committing and verifying Zarr results

**Found by** the list of known bugs, L20.

**How it showed.** The server stalled while it completed a deletion's marker. The deletion finished by a second marker, and a rerun wrote the same bytes. The first marker then replaced them.

**Cause.** A marker names the file that it replaces by its ETag, which the same bytes have again. Unlike a publisher's uploads, markers were not recorded.

**Fix.** A deleter records each batch of markers. If a marker's upload has ended and its file is still there after 3 s, its key gets a guard ([1921](../1921-a-key-in-doubt-is-never-freed.md)), from that deleter or the next. A job that would write the same bytes there is refused for 15 minutes. A refusal for good was tried first, and blocked a killed overwrite whose uploads a lifecycle rule had aborted (independent testing of this fix, y05). Other bytes can be written. That costs two requests for each batch, and one listing. Three cases stay open: a stall of over 15 minutes; a marker that begins to stall after a second deleter has looked at it (y08); and a gateway that sends a completion twice, and passes on only the refusal of the second.

**Test.** `test_a_marker_that_stalls_inside_s3_spares_later_results` and `test_the_marker_of_a_killed_deletion_spares_later_results`.
