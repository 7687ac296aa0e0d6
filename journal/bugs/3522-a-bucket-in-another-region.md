# 3522: A bucket in another region was called unreachable, or closed

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** a review against the outside services, which asked what S3's redirects do to signed requests.

**How it showed.** A local server gave S3's three answers: 301, 307 and 400, each with `x-amz-bucket-region`. No key went to the other host, and nothing was taken for absent.
But the command said to check that the store can be reached. After a 307, the read lost its signature, and it said to check the permissions.

**Cause.** Nobody compared that header with the region of the signature.

**Fix.** Such an answer now fails the request with the region to set. A read still follows a redirect, and names the region only if it is then denied. A 400 with another code, such as an expired token, keeps its cause.
Signing again for that region was not chosen: credentials go only to the endpoint that they were given with. This was not tried against Amazon.

**Test.** `tests/formats/test_s3_regions.py`.
