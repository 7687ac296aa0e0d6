# 249: A failed write to stdout gave exit status 0

Subsystem: The Python client and the command line

**How it showed.** `plan --json > /dev/full` printed nothing, and exited 0 (j10).

**Cause.** Every error of stdout was ignored, for the sake of `| head`.

**Fix.** Only a closed pipe is ignored. Any other error is reported on stderr, and turns status 0 into 1.

**Cost.** None.

**Test.** `test_an_answer_that_cannot_be_printed_is_a_failure`.
