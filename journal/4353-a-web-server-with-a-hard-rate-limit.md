# 4353: A web server with a hard rate limit

Subsystem: Slow, silent and unreachable stores

A server on the same machine allowed 100 requests a second, in bursts of 5. A copy of 600 chunks takes 2,440 requests, most of them HEADs for versions. Each row is one run, on a busy machine.

| Refusal | Build | Seconds | Refused |
|---|---|---|---|
| 429 | 0.8.0 | 35 | 5,591 |
| 429 | With [4201](4201-refusals-that-come-at-any-rate.md) | 27, and 28 in a second run | 6,132 and 6,339 |
| 429 | The same, with lookups that follow the window's cuts | 28 | 1,384 |
| 503 with `Retry-After: 1` | With 4201 | 167 | 3,435 |
| 429 with `Retry-After: 1` | With 4201 | Stopped after 360 | |

**Lookups hammer such a server.** They do not pass the request window, and keep 64 requests in flight. Of the refusals, 97% were theirs.
The third row multiplies that number by 0.7 whenever an overloaded store cuts the window, and adds 0.05 for each answer. It is not in the code, since the window was being rewritten at the same time.

**`Retry-After` is slow against small bursts.** Each pause ends with a burst, of which 5 are served, and then comes the next pause. No window mends that where one request at a time already exceeds the limit. It needs requests that are paced, which was not built.

Six runs with slow links made 5,171 to 5,213 requests, so the 11,000 of [4203](4203-slow-links-and-the-last-batches.md) did not recur. A listing that takes over 3 s, as on a slow link, gives way to a HEAD for each key, which would add up to 5,840. That is calculated, and not traced.

Chunked and compressed bodies were cut or stalled at random, 15% of them. All 16 copies, those of calm servers included, had the right values.
