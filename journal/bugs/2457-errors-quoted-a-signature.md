# 2457: Errors quoted the signature of a URL

Subsystem: Security, permissions and credentials

**Found by** independent testing of the operator's tools, f19.

**How it showed.** A signed URL given for a grid, for weights or as a NetCDF DEST appeared whole in the error.

**Cause.** Each message of the Python package formatted its location as it was typed.

**Fix.** The base class of all its errors hides a URL's query, so no message can forget.

**Test.** `test_signed_urls.py`.

Independent testing of this fix (t08) found passwords, bare tokens, blanks in a path and `--plan` uncovered. They are hidden too.
