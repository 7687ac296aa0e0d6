# 2603: A result that grew along another dimension could not be opened during its update

Subsystem: Updates and edits

**Found by** the list of known issues, after [2264](2264-room-in-time-coordinates.md).

**How it showed.** More stations, or a 32,769th step, gave a codec's error until the root was replaced.

**Cause.** A coordinate was one chunk, whose shape depended on its length.

**Fix.** A coordinate has chunks of 32,768 steps, or of 1 MiB, as many as it needs. That holds along time, and along the first axis of any other that is a list or its bounds. Each costs up to 1 MiB to decode, and a few stored bytes. A curvilinear grid that grows, and the first update of a result of 0.7.0, change the shape of a chunk, and so still meet the error.

**Test.** `test_a_result_that_only_grows_can_always_be_read`.
