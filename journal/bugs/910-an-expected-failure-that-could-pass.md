# 910: An expected failure that passed on a busy machine

Subsystem: Tests, simulation and outside checks

**How it showed.** `test_an_append_during_each_attempt` passed on a busy machine, which fails CI.

**Cause.** It appended one of six days at each read of a chunk. That made the read slow, so it was hedged, and each copy used up a day. The fourth attempt then met no append.

**Fix.** There are 24 days, twice what four attempts can use up, and they are appended one at a time. The assertions are the same.

**Cost.** None.
