# 3005: With two deleters, a stalled marker still destroyed a later chunk

Subsystem: Updates and edits

**Found by** independent testing of [2851](2851-a-stalled-marker-destroyed-a-chunk.md), y08.

**How it showed.** S3 stalled inside one deleter's marker. A second deleter finished, the same request ran again, and the marker replaced its chunk. A gateway that doubled the completion, and passed on only the refusal, did the same with one deleter.

**Cause.** A deleter looked at others' records only at its start, or if it saw an open upload. It forgot a record whose upload was open, and ignored that its abort then came too late. A refusal of the first attempt counted as final.

**Fix.** A deleter writes its own record, and then settles all others, so of two at least one sees the other. It gives the owner of a record 3 s, guards what has ended with its file still there, removes the record, and aborts the rest. An abort that comes too late leads to a guard too. A refused marker is in doubt unless another deleter explains the refusal. Deleters that abort each other pause for a random time. That costs one listing for each batch, and 3 s after a killed deleter.

Aborting before the record is removed was tried first. An abort whose answer is lost, or whose sender pauses, then looks like a stall, and the simulation of reused DESTs found such a needless guard at seed 2320.

**What cannot be fixed.** A stall of over 15 minutes, and one that begins in the instant of an abort whose answer is lost, or whose sender is killed. An upload that was aborted, as by a lifecycle rule, and one that the server is still completing, give the same answers to every request, and a refusal for good blocked ordinary overwrites (y05).

**No bug.** The marker at a guarded key outlasts a plain `delete`, on purpose: a stalled write succeeds at a free key ([1921](../1921-a-key-in-doubt-is-never-freed.md)). It is no data, the next result is published over it, and `delete --force` removes it.

**Tests.** `test_the_stalled_marker_of_a_second_deleter_spares_later_results` and the next.
