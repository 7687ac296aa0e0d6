# 1381: The cost of a TLS handshake and of a frame: a P-256 key

Subsystem: The shuffle, and its speed

## The problem

A gang of 255 opens 65,000 links. A profile of 40 nodes running two small p90s showed `p384_montjdouble` as the largest of our own symbols on the async threads.
Nobody had chosen P-384: it is the default of the library that makes the cluster's key.

## The change

New clusters get a P-256 key (30909d63b), which is as strong as the cipher, AES-128. An existing `identity.pem` keeps working, and keeps its curve.
Session resumption and one link for both directions were weighed and not built.

A small mean on 64 nodes opens 4,032 links. Its first run took 5.0 and 3.4 core-seconds more than later ones before, and 2.0 and 2.0 after.
So a link fell from about 1.0 ms to at most 0.5 ms, since that difference includes all else that is cold.

Each thread also reuses its 64 KiB buffer for reading sockets (7fd0c3b1b). The allocator was 3% of the profile on the async threads. The gain was not timed.

## What else that profile showed

Shares of all processor time, on a very busy machine. None of these was changed.

| | |
|---|---|
| Waking and parking threads (`futex`, `epoll_wait`) | 9% |
| Writing to and reading from sockets | 5.6% |
| Page faults; `munmap` | 5.3%; 0.6% |
| `fstatvfs`, twice before each write of spill | 3.0% |
| The cipher | 1.0% |

Every frame goes to a compute thread and back. Inserting small ones on the async thread would save those wake-ups, but an insertion may wait for a disk or for a tile's lock.
An idle node takes 1.9 ms a second, so heartbeats and polling were left alone.
