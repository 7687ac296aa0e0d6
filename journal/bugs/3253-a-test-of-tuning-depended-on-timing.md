# 3253: A test of tuning depended on timing

Subsystem: Tests, simulation and outside checks

**Found by** `test_an_override_reaches_local_nodes_and_is_shown`, which failed once on a busy machine.

**How it showed.** A job with quantile bounds sent no fewer bytes than one without.

**Cause.** How much the bounds save depends on how soon they come back. On a busy machine, eight runs sent 29 to 41 MB with them, against 47 MB without.

**Fix.** The test asks what the override decides: no bytes of bounds with it, and some without it. That is weaker in one way: only the tests in `bounds.rs` still check that bounds leave values out, and for the filter alone.

**Test.** The same test.
