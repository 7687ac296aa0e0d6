# 936: A correction that came with an append was missed

Subsystem: Sources that change, resuming and upgrades

**How it showed.** A node was killed after all inputs had been read. Meanwhile the source got an append and two corrections. The job committed with the later correction and without the earlier. No release had this.

**Cause.** The lost shard's inputs were read again, and the leader [took over](933-an-append-needs-no-restart.md) the partly filled chunk's new version. It had looked at the other inputs, and at those of earlier stages, only before that.

**Fix.** After it has taken over an append, the leader looks at them and at the labels once more.

**Cost.** One more listing and check of the labels, only after an append.

**Test.** `test_a_correction_before_a_lost_shard_is_read_again`.
