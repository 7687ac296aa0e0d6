# 036: What TLS costs

Subsystem: The shuffle, and its speed

Kind: measurement

## The problem

TLS may cost the main job 10%, and [009](009-transport.md) measured 10 to 11. All here ran in network namespaces with a core for
each node, whose links are no limit. None of it ran on separate machines.

## Where it goes

In a profile of eight nodes on a **busy** Xeon, the cipher is 1.3% of the time that is not idle: it is already AES-128-GCM from
aws-lc, with VAES. So no other provider was tried. The threads that serve sockets take a fifth in all, and most of that they take
without TLS too. These are their processor seconds in one run of 25 GB each, among some 60. Only the first row is our old setting.

| | Kernel | Engine and libc | |
|---|---|---|---|
| TLS, writes of 64 KiB | 6.5 | 8.3 | |
| plain TCP | 6.1 | 4.2 | |
| **TLS, writes of 256 KiB (1d4dba7)** | 5.2 | 7.0 | Kept. |
| the same, and reads of 192 KiB | 5.8 | 7.7 | No gain, and a link that waits for credit would hold the buffer. |
| the same with one such thread, for two | 5.1 | 7.7 | No gain. |

These single runs differ by little more than their noise, and [028](028-squeezed-parcels.md) saw no gain from large writes on VMs.
They were kept because a frame takes fewer system calls. A link whose socket is full now holds up to 256 KiB of records, for 64.

Left alone:

- **The frame's checksum** is under 1%. It also covers a frame while it waits in memory, and the plain build pays it too.
- **The unbuffered interface of rustls** (0.23), by its source, still makes a vector for each record both ways. It would save one
  copy in and add one out.
- **Kernel TLS** is not in these machines' kernel. A record layer of our own would save the copies, and is not worth its risk.

## The result

`bench/separate_machines.py` on an AMD EPYC guest that ran nothing else, though its host did: d013fb5 in turn with the same commit
changed as in 6160e9c. Three fresh pairs of clusters for each row; the two builds wrote the same bytes.

| 90th percentile | Runs of each | TLS, s | Plain, s | Cost by medians | by means | by each pair's medians |
|---|---|---|---|---|---|---|
| 16 nodes, 50 GB | 12 | 6.45 (5.03-8.10) | 5.91 (4.82-7.45) | 9.2% | 7.5% | 5.0, 4.8, 5.6% |
| 8 nodes, 25 GB | 18 | 5.10 (4.19-6.25) | 4.69 (3.75-5.66) | 8.9% | 9.6% | 17, 10, 11% |

**That is about 9%: under the limit by less than the noise, and not well under it.** The rest of the job has become faster
meanwhile ([037](037-cycles.md)), which makes the same seconds a larger share.
