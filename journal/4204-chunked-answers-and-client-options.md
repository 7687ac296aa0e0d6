# 4204: Chunked and compressed answers, and a bucket's client options

Subsystem: Slow, silent and unreachable stores

**The problem.** `object_store` needs a `Content-Length`, so a chunked answer failed. Metadata with `Content-Encoding: gzip` was called malformed. And our own HTTP client took three of `object_store`'s client options, and ignored the others.

**Chunked answers.** A range has its length in `Content-Range`, and is streamed. A whole object is received first, up to 16 MiB, which is where ranges begin anyway.
An answer that only the end of its connection ends is still refused, since a cut would go unseen.

| Option | |
|---|---|
| Ask for the size with a second request | Not built. It doubles the requests, and a compressing server has no size to give |
| Receive it once to count, and again to use it | Not built. It needs no memory, and doubles the bytes |
| **Receive it whole, and let a process collect only two large ones at a time** | Chosen. That memory is outside any job's reservation |

**Compressed answers.** Requests to a web server now say `Accept-Encoding: identity`. If it sends gzip anyway, the body is decoded, as xarray's client does.
A range of a compressed answer is a range of the compressed bytes, which for uncompressed chunks could pass for values. It is refused. Objects in a bucket are taken as they are stored, as before.

**Options.** `read_timeout`, or else `timeout`, is the longest silence of a request. `object_store` means the whole request by `timeout`, but its default of 30 s cannot be told from a given one, and would end large transfers.
The options for connecting, pooling, proxies and the user agent are used. `http2_only` and `disable_system_certificates` are refused. The commit protocol's own 30 s and a job's deadline for silence stay as they are.
