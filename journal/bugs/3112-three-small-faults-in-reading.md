# 3112: A comment in Latin-1, a glob of references, and a URL that was decoded twice

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** leads from independent testing of sources.

| How it showed | Cause | Fix |
|---|---|---|
| No bucket could be used if an AWS file had a comment in Latin-1. | The file had to be UTF-8, and is now read even if the environment has keys (journal 2421). | Other bytes are replaced. |
| A glob of Kerchunk's files was "not NetCDF". | Only a single file was tried as JSON. | The refusal says what they are, and how to combine them. |
| A virtual chunk at `b%2520c` on a web server was read from `b c`. | Its URL was decoded twice. | It is decoded once, and so refused as any web path with `%` is. |

`file://` URLs are still taken as they stand, as fsspec takes them: Kerchunk writes them so, and a downloaded file may have `%20` in its name.

**Test.** `test_an_aws_file_may_have_a_comment_in_latin_1`, `test_a_glob_of_references_is_refused_as_what_it_is`, `test_the_url_of_a_virtual_chunk_is_decoded_only_once`.
