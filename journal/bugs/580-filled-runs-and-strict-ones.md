# 580: A run with `--absent-chunks fill` served a strict run from the cache

Subsystem: Caches and reuse

**How it showed.** After a run with `--absent-chunks fill`, a strict run took a NetCDF chunk that was never written from the local cache, and succeeded.
It also accepted that run's DEST, in which NetCDF's default fill value had counted as data.

**Cause.** The NetCDF reader refuses an absent chunk as it fetches, and the cache holds what was fetched. The check of journal 346 opens chunks, and decodes none.

**Fix.** A NetCDF array that is filled has its own key in the local cache. A strict run does not accept a filled result of integers that may hold the default fill value.

**Cost.** The two kinds of run share no cached NetCDF chunks. Such a result is refused even if no element was in doubt.

**Test.** `test_the_local_cache_serves_no_unwritten_chunk_to_a_strict_run` and `test_an_unwritten_integer_is_not_averaged_in_silence`.
