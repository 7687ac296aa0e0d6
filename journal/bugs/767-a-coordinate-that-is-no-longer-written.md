# 767: A misleading refusal when a resume no longer writes a coordinator

Subsystem: Sources that change, resuming and upgrades

**How it showed.** A request that [now drops a coordinate](941-coordinates-in-conflict.md) was refused in its DEST of 0.5.0, with the words that the coordinate had changed in the source. No release had this.

**Cause.** Any difference between the recorded contents and the request's was taken for new labels.

**Fix.** If the request does not write that object at all, the refusal says so, and names `--overwrite`. It costs nothing.

**Test.** `test_a_coordinate_that_is_no_longer_written_is_not_said_to_have_changed`.
