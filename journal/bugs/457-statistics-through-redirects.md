# 457: Precomputed statistics exposed data behind a redirect

Subsystem: Security, permissions and credentials

**How it showed.** By reading, and then by its test: a user who can make redirects in a declared archive on a web server got the statistics of what the operator's job had read through them.

**Cause.** Statistics recorded whether links were followed, and not whether redirects were.

**Fix.** An unconfined read of a web server counts as one that follows links.

**Cost.** As for files, an operator's own request for such an archive no longer precomputes for users. `precompute --fill` still does.

**Test.** `test_what_the_operator_read_through_a_redirect_reaches_no_token_holder`.
