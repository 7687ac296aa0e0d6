# 020: What it costs to run 1,000 nodes

Subsystem: The shuffle, and its speed

Kind: measurement

Figures are from one 32-core machine that others were using (load average 30 to 380), one run each.
`bench/many_nodes.py` repeats the first table. What a message costs was measured on 64 one-core
machines: about as much as 100 KB of payload. The rest of what is said of such machines is calculated.

## What stays flat

At aa0b80b, with one thread, 128 MiB of memory and 256 MiB of scratch for each node:

| nodes | 4 | 400 | 1,000 |
|---|---|---|---|
| `up` returns after | under 0.1 s | 0.3 s | 0.8 s |
| an idle node: resident, threads, files | 18 MB, 4, 12 | the same | the same |
| the idle coordinator | 0% of a core, 19 MB | 3%, 39 MB | 4%, 71 MB |
| `status` first shows bytes read after | 1.2 s | 1.4 s | 1.3 s |

Two years of 300 x 600 gave the same bytes on all three, and 10,000 cells equalled NumPy's.
Then 45 years of 150 x 300 (394,488 chunks) took 17.6 s on the thousand. The first year committed
after 2 s, and four more every one or two. The coordinator took 6% of a core and 85 MB; no other node
had more than 81 files or 29 threads. Only the coordinator's files grow, by one socket for each node.
`plan` gives 1,892 files for a full-size year.

Ten faults, which kill or pause members, leaders and the coordinator, left the bytes the same. They
cost 8.8 s (1.50x), and in an earlier run on S3, 5.2 s (1.22x). Most of it is a paused coordinator:
no gang starts for about seven seconds, and here a gang lasts two.

## The width of a gang

A batch is cut into one frame for each owner, and a sieved batch is under a quarter of its size. With
8 MB chunks and 300 MB nodes, a batch was one chunk and a gang had 100 nodes or more: frames of 20 KB,
each with five times that in overhead.

| For 45 years on 125 one-core machines with 8 nodes each | |
|---|---|
| Gangs of 22, all years at once | Full frames, but nothing commits before the end, and all years need scratch together. |
| Gangs of 66 on all nodes, in three waves | Small frames, and every machine is in eight gangs, so its loss costs half of them a second read. |
| **Count cores, not nodes** (f8cadfb, 796743b) | Six gangs of about 42 at a time, with batches of seven chunks. A machine is in two. Its nodes take turns. |

A gang is as wide as leaves 300 KB in a frame and two shards to an owner, between 16 and 64. It is
wider only for room, or for cores that would be idle, as in a short job or a job's last years. A batch
may take a quarter of a node's memory if its frames need that.

Taking turns has a price that was not measured: each new gang shakes hands again, and touches new
memory. And a node keeps its buffers for a minute, so a crowded machine needs the sum of its nodes'
budgets, though few of them work at once.

## The leader

The suspect was `Leader::advance`, which walks the gang on every report. It was left as it is, since
a whole report, call included, costs under half a millisecond even in a gang of 300. Their number is
what counts. One year of 600 x 1200, with a leader that owns nothing:

| gang | batches | leader | median member |
|---|---|---|---|
| 100 | 3,168 | 1.5 s of processor | 1.6 s |
| 300 | 6,519 | 2.9 s | 0.8 s |

So a leader with 24 members or more for each core is dealt shards last (986c9a8), and its death then
costs no second read. And beyond 64, width grows only with the square root of the input (730dfdf): each
member has a few dozen batches however many there are, and each batch is a message to every owner.

## Heartbeats

With a heartbeat a second from each node, the coordinator took 13% of a core when idle and 15% during
the long job. On a one-core machine that would be most of the core. And when it died, a thousand nodes
would each have asked the store four times a second who succeeds it.

Now it grants respites (1fa01fc). At 1,000 nodes a member reports every 2 s and an idle node every 8 s,
and they look for a successor at about that pace. Leaders do not rest. With that came:

- When a node is lost, its resting neighbours are rung, and join no gang until they answer.
- A successor waits for as long as members keep arriving, and a latecomer keeps what it holds.
- Pleas do not depose a coordinator whose nodes are still growing in number.
- From 200 nodes on, the coordinator is in no new gang, nor is its machine if that is a small part.

With 1,000 idle nodes confined to two cores and the S3 server to one, a killed and a paused coordinator
were each replaced in one election, at about 2 s of the server's time. But that took 10 s, since all
were resting, and all were back after 20. So four nodes now never rest (730dfdf; not timed again).

## On a disk

With everything on one virtual disk, the 45 years took about 60 s with most cores idle, and 13 s on tmpfs. We
guessed at syncs in series. But the result has only 781 files, and with DEST alone on the disk nothing waited.

Kernel stacks of blocked threads, sampled each second with scratch on the disk, showed 654 in direct *reads* of spill,
10 in writes, and some 16 in syncs. A tile's parcels are larger than what a node of 128 MiB can spare, so it is reduced in
slabs, and each slab is a sweep over all of them. Spill bypasses the page cache ([022](022-many-machines.md)), so each
sweep went to the disk. Now a file uses the page cache from the moment that one of its tiles needs slabs (cc6be3b).

| On 16 cores at a load of 60 to 280, one run each | before | after |
|---|---|---|
| Two years on 16 nodes: spill written; read from the disk | 0.83 GB; 7.5 GB | 0.79 GB; 0.71 GB |
| and the time | 14.2 s | 2.5 s |
| 45 years on 1,000 nodes: core-seconds idle in wait for the disk | 947 | 0 |
| and input chunks read, of 394,488 | 519,316 | 394,488 |

The long job's own times say little: it needs 400 to 570 core-seconds, and others had most of the cores. In two pairs of
runs afterwards it took 141 and 85 s on the disk, and 202 and 53 s on tmpfs. In the second, others used the disk too, and cores
waited 21 core-seconds for it. The last row may also owe something to [033](033-slow-owners.md). Writing through the page cache always, where a machine has memory
to spare, was not tried.

**Closing** looked for each file and synced its folder, file by file. It still looks for each, since a chunk that
was removed must not pass for success, and then syncs each folder once (ef3d0f6). A repeat of a job with 43,000 files,
which confirms them all twice, took 3.3 to 4.1 s for 6.2 to 7.7, in three alternating runs on the same busy machine.
