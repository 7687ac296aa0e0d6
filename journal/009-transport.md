# 009: The transport: one port, under TLS

Subsystem: Security, permissions and credentials

## The problem

Every shuffled byte crosses a socket, and must be encrypted on the way. A node has some 200 links and may have a budget
of 64 MiB. The coordinator hears from 1,000 nodes every second. And the port is open to whoever can reach the machine.

All figures are from `cargo bench -p gridshift-cluster --bench transport`, over loopback, **on a busy shared machine**
(load about 20 on 32 cores). They are bytes for a second of the thread's own CPU time, in three runs of 4 GB.
Differences under about 25% are noise here.

## Frames

Frames skip gRPC, whose framing would copy them again, and take a TLS connection of their own on the same port, chosen by ALPN.
The source of rustls shows that it asks the socket for only 4 KiB at a time, so a buffer beneath it reads ahead.

| 1 MiB frames | sent, GB/s | received, GB/s | a quiet link, both ends |
|---|---|---|---|
| plain TCP (in the runs of the last row) | 3.2-3.9 | 6.1-6.3 | |
| TLS, reading 4 KiB | 1.9-2.3 | 1.9-2.4 | 20 kB |
| reading 16 KiB | 1.9-2.8 | 2.1-3.0 | 37 kB |
| reading 64 KiB (4f148f5) | 2.1-2.6 | 2.7-3.0 | 84 kB |
| reading 256 KiB | 1.8-2.3 | 2.6-2.9 | 55 kB |
| reading 64 KiB, writing 256 KiB rather than 64 | 1.8-2.0 | 1.6-1.9 | 80 kB |
| **reading 64 KiB, freed when used up (430d3e3)** | 2.0-2.7 | 2.4-2.9 | 21 kB |

The rows without a commit are 4f148f5 with that one size changed.

Two wrong guesses. Larger writes, with fewer system calls, were no faster. And the first buffer was freed when a read found
the socket dry, but a sender that has its acknowledgement does not read again, and so kept 64 KiB for ever.

A busy end of a link holds at most about 160 KiB (calculated: 64 KiB each way, and a record or two). The kernel's own socket
buffers come on top, and a cgroup counts them. Not tried: kernel TLS, and the unbuffered interface of rustls.

## What it costs the main job

`bench/separate_machines.py` ran the engine alternately with a build that speaks plain TCP (6160e9c, reverted at once). Each node had a
network namespace and one core of a busy machine, and links were no limit, which is the worst case for TLS. Medians, and ranges:

| 90th percentile | Runs of each | TLS, s | Plain, s | Cost |
|---|---|---|---|---|
| 16 nodes, 50 GB, frames squeezed by Blosc | 20 | 6.36 (5.41-7.58) | 5.72 (5.05-6.49) | 11% |
| 8 nodes, 25 GB, at 68d1128 | 12 | 7.52 (6.75-7.87) | 6.83 (6.41-7.64) | 10% |

The target was under 10%, so it is missed, narrowly. We had expected 2%, which is the cipher's share of a profile. The copies in and out of rustls, and their buffers, cost about as much again.
Writes have since become larger, and the cost was measured again: see [036](036-what-tls-costs.md).

## Control

One gRPC method carries bytes. tonic does gRPC over connections that hyper drives directly, so that "nobody listens" reaches the
caller as `ConnectionRefused`. With 1,000 channels, each holding a call open for a second (430d3e3):

| | |
|---|---|
| the coordinator's transport | 9.3% of a core (11.5% in an earlier run) |
| all 1,000 connecting | 0.7 core-seconds |
| the channels, both ends in one process | 103 MB |
| a process with an idle port | 7.6 MB |

## Partitions

TCP doubles its pauses while a partition lasts, so an old connection can sleep long after it heals. A short deadline on
HTTP/2 pings would also drop peers that are merely busy. So pings only make sure that there is something to acknowledge, and
the kernel decides (`TCP_USER_TIMEOUT`): 5 s for calls, 20 s for frames. A busy process's kernel still answers.
The test that drops every packet of a waiting call, and then calls again, took 7.7 s in all.

The price: a link whose receiver leaves its socket full for 20 s breaks. Senders must wait for credits, not for the socket.

## Strangers

A semaphore on unauthenticated connections would let a few stalled sockets close the port. Instead a newcomer always gets one of
1,024 seats, and the address that holds the most loses its oldest. Ten seconds without a certificate or a token end a connection.
A user's message is read only once the token is checked, and one user has at most 64 calls of 32 KiB under way (1 MiB until 8685a75).
A flood from a peer's own address can still evict it, if 1,024 connections arrive during its one handshake.
