# 970: `job.result()` returned a later job's result

Subsystem: The Python client and the command line

**How it showed.** `job.result()` of yearly minima returned maxima, which another request had written to that DEST since.

**Cause.** It opened whatever lay there, and checked neither whose that was nor whether it was complete.

**Fix.** After opening, it looks for the job's id among the generations of DEST's claim, and otherwise raises `ResultReplaced`. So does a job of `Client.job`.

**Cost.** Two small reads, and one more for each earlier job in that DEST. An overwrite by the same request counts too, as it does for an open Dataset.

**Test.** `test_a_job_never_gives_the_result_of_a_later_one`.
