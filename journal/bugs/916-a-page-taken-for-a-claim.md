# 916: A web server's error page was taken for a result's claim

Subsystem: Deleting and overwriting

**How it showed.** An overwrite replaced its own input if the server showed DEST's arrays with dates of its own, and answered the request for a claim with a page and status 200.

**Cause.** Any bytes at that name counted as another result's claim, beside which dates are trusted ([881](881-dates-on-the-web.md)).

**Fix.** Only a record counts as a claim. It costs nothing.

**Test.** `test_a_page_that_the_web_shows_for_any_name_is_no_other_claim`.
