# 881: An overwrite destroyed its input behind a proxy that changes `Last-Modified`

Subsystem: Deleting and overwriting

Status: partly superseded by [921](921-every-chunk-on-the-web.md)

*Continued in [921](921-every-chunk-on-the-web.md).*

**How it showed.** An overwrite replaced its own input if a server showed DEST's arrays without the claim, and with a `Last-Modified` of its own, as a proxy may.

**Cause.** [680](680-inputs-on-the-web.md) took equal bytes with another date for a copy.

**Fix.** A date counts only beside another result's claim. Without one, equal bytes are taken for DEST's own.

**Cost.** An overwrite is refused if its source on the web is no result, and has a file with the bytes of one in DEST. A store that zarr wrote is compressed at another level, so that is rare.

**What remains.** A link in the place of one late chunk of another array. Finding it takes a request for each chunk before the job begins, hours for an archive, and the planner would have to stream them. That was not attempted.

**Tests.** `test_no_array_that_the_web_shows_with_other_dates_is_overwritten`, and as an expected failure `test_no_chunk_that_the_web_shows_late_in_an_array_is_overwritten`.
