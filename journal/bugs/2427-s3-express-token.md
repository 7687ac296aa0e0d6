# 2427: Conditional writes to S3 Express carried another key's token

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** A review against the outside services, P8.

**How it showed.** By reading: claims in a directory bucket should fail.

**Cause.** The request was signed again with the account's key, and kept the token of a session.

**Fix.** The token is dropped, which is how AWS's SDKs sign without sessions. This was not tried against Amazon.

**Test.** `a_new_signature_drops_the_token_of_another_key`.
