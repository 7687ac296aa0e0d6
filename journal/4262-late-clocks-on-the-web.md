# 4262: Web servers are read a tick after their listing too

Subsystem: Sources that change, resuming and upgrades

[3842](3842-files-on-a-file-server-are-read-a-tick-after-their-listing.md) left two cases in which two writes get one timestamp, and a cache keeps what was read between them.

**Several clocks.** A process waited only for a timestamp newer than all that it had seen, which a later clock's never is. It now waits for any *version* that it has not seen, and so compares no two timestamps. It remembers 16,384 versions, and then starts again.

**Web servers.** They get the same rule, with a tick of one second, if they send `Last-Modified`.

| Option | |
|---|---|
| Always wait | Each small repeated job on Lustre or the web would take 1 or 2 s longer. |
| Treat every object on the web as recent | Every chunk would be read twice, and never cached. |
| **Wait once for each version** | Chosen. |

**Cost,** calculated and not measured: on the web the listing no longer overlaps the first reads, and a sub-shuffle with new versions waits a second. On a file system of whole seconds, so does each leader that sees a year for the first time.

The earlier test had a timestamp that never moved on. Such a server sends the same headers for two contents at any distance in time, so nothing but reading could tell. The new test's clock is a day late, and runs.
