# 1163: A copy from the cache checks that every input chunk may be read

Subsystem: Caches and reuse

**Problem.** A bucket's policy that denied single chunks in the middle of a period did not stop cached results and statistics of that period from being served.
[962](bugs/962-copies-from-a-denied-array.md) asked only about the first and the last chunk, and [901](bugs/901-results-of-a-denied-source.md) about none. This supersedes both.

| Option | |
|---|---|
| A sample of the chunks | Misses a policy for a few keys, which is the case. |
| Remember for some minutes that an array was readable | The leak stays for those minutes. |
| Read the bucket's policy | Nodes may seldom read it, and proxies and key services deny too. |
| **One byte of every object** | Chosen. It is what the local cache has done since [782](bugs/782-a-hit-that-is-denied.md), so there is now one rule for both caches. |

**Cost.** One request for each object, 64 at a time at each sub-shuffle's leader. For an hourly year in a bucket that answers in 20 ms that is a calculated 2.7 s.
Files cost nothing, and the chunks of one shard or one NetCDF file share a request. If that time matters, the members that copy can share the requests.
