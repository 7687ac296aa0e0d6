# 3005: With two deleters, a stalled marker still destroyed a later chunk

**Found by** independent testing of [2851](2851-a-stalled-marker-destroyed-a-chunk.md), y08.

**How it showed.** S3 stalled inside one deleter's marker. A second deleter finished, the same request ran again, and the marker replaced its chunk. A gateway that doubled the completion, and passed on only the refusal, did the same with one deleter.

**Cause.** A deleter looked at others' records only at its start, or if it saw an open upload. It forgot a record whose upload was open, and ignored that its abort then came too late. A refusal of the first attempt counted as final.

**Fix.** A deleter writes its own record, and then settles all others, so of two at least one sees the other. Settling aborts each upload itself, and guards the key if that fails and the file stays. A refused marker is in doubt unless another deleter explains the refusal. Deleters that abort each other pause for a random time. That costs one listing for each batch.

**What cannot be fixed.** A stall of over 15 minutes. An upload that a lifecycle rule has aborted, and one that the server is still completing, give the same answers to every request, and a refusal for good blocked ordinary overwrites (y05).

**No bug.** The marker at a guarded key outlasts a plain `delete`, on purpose: a stalled write succeeds at a free key ([1921](1921-a-key-in-doubt-is-never-freed.md)). It is no data, the next result is published over it, and `delete --force` removes it.

**Tests.** `test_the_stalled_marker_of_a_second_deleter_spares_later_results` and the next.
