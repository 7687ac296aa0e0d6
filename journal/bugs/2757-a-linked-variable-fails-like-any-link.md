# 2757: A linked variable in a user's source fails with status 1

Subsystem: Security, permissions and credentials

**Found by** a review of the tests that changed after 0.7.0.

**How it showed.** A variable's folder that is a symbolic link gave status 2 in 0.7.0, and gives 1 now.

**Cause.** The listing used to leave links out, so the variable was refused as one that does not exist. A listing now shows them, since whatever is absent must not pass for a value.

**Why it stays.** The old reason was false, and a request for all variables would have dropped this one in silence. Every other link in a user's source, be it a chunk, a coordinate or a NetCDF file, already gave status 1 with the link's name. This one now does the same, and writes nothing.

**Test.** `test_the_other_sources_of_a_plan_are_bound_by_the_policy_too`.
