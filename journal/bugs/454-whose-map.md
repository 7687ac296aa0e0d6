# 454: The status page showed another user's map

Subsystem: Security, permissions and credentials

**How it showed.** A job under a forgotten id got the earlier job's cached map (i03). An ended job's map was read from the next result in its DEST (i04).

**Cause.** A map was known by a job's id, which a client chooses, and by a path, which can change hands.

**Fix.** A map belongs to a user, a DEST and a claim. Those are its key in the cache, and a map is dropped unless DEST still has that claim after it was read.

**Cost.** One small read for each map.

**Tests.** `test_a_job_under_a_forgotten_id_has_its_own_map`, `test_an_ended_job_has_no_map_of_the_next_result_in_its_dest`.
