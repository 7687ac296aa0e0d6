# 2403: A listing that failed or was cut short passed for whole

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of connectors, e08, e10 and X16.

**How it showed.** A mean lacked a year after one 404, or all files after the first page. A server that repeated a page hung the command.

**Cause.** 404 was taken for an empty folder. `object_store` takes any XML without a continuation token for the last page.

**Fix.** A layer under `object_store` checks each page of every listing, those of DEST included. A 404 or a page of another kind is asked for again. A truncated page without a token fails, and so does a page that names itself as the next. A server with only the first ListObjects is therefore refused beyond one page: its marker cannot be added to a signed request. A server that answers 404 for an empty folder no longer works.

**Test.** `test_an_answer_that_is_no_listing_is_asked_for_again`, `test_a_listing_that_cannot_be_finished_fails`.
