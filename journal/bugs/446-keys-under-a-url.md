# 446: An array's name with `..` led out of an allowed URL

Subsystem: Security, permissions and credentials

**How it showed** (i08). An array named `..\..\bo\s.zarr\x` was requested as it is, from a server that takes a backslash for a slash.

**Cause.** Only a location was held to the rules for URLs, and not the keys that are joined to it.

**Fix.** The lowest HTTP client refuses any request of a user's job, to a web server or a bucket, in whose path some server could find `..`. Other names with `\`, `;` or `%` still work.

**Cost.** None.

**Test.** `test_an_arrays_name_leads_out_of_no_allowed_url`.
