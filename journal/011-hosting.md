# 011: Starting and stopping nodes under Dask and Slurm

Subsystem: Running and watching a cluster

All figures are from one shared 32-core machine with a load average between 40 and 150.

## The problem

Researchers get machines from Dask or Slurm, and we write no launcher. That leaves three questions
for every host. How do we know that the nodes are ready, or never will be? How does none outlive
what it should end with? And what does `down` mean to a host that restarts whatever ends?

## A record of the launch (d67e00f)

Any number of nodes may start on an empty folder. So a node whose machine does not share CLUSTER
founds a cluster of its own there, and is content. From outside that looks like a slow start.

| Option | Outcome |
|---|---|
| Count the nodes, and give up after a while | Not built: the error comes late, and cannot name its cause. |
| Have a Dask task or a Slurm step look for a file first | Not built: one check for each host, and none for a worker that comes later. |
| `up` writes `launches/NAME`, and a node with `--launch NAME` refuses to start without it | Chosen. |

The record turned out to answer the third question too. `down` removes it before it stops the
nodes. The Dask plugin restarts its node as always, the node refuses, and the plugin gives up. So
`down` needs neither Python nor the scheduler's address. A Slurm job is named after its launch, so
`down` finds it, even in the queue, with nothing else written down.

One case escapes: if the *first* machine of a Slurm job lacks the folder, the job cannot open its
log and no node runs. A job that ends with no log is reported as just that.

## Pipes for lifetimes (d67e00f, 7daf6d6)

A node with `--exit-with-stdin` leaves when its stdin closes, which the kernel does however the
parent ends. `PR_SET_PDEATHSIG` was the alternative, but it follows the parent *thread*, and Python
and tokio both have threads that end early.

A killed `run` would still leave its temporary CLUSTER. The nodes cannot remove it, since none knows
that it is the last. A one-line shell does: it waits for the end of a pipe that `run` and every node
hold open. An ordinary exit takes the same path, so that path is tested by every run.

On Dask, the node is a child of the worker, and not of its nanny: dask-jobqueue and Kubernetes can
run workers without one. With `cluster=client` and no folder named, CLUSTER goes beside DEST. A home
folder is shared on a batch system but not in a cloud, and DEST has to be shared anyway.

That folder used to stay behind, with a key and a cache in it. No node knows that it is the last,
since Dask may scale to none and back, and a client may leave before its jobs end. The scheduler
does know, so a plugin there removes the folder as it closes. The folder's name was at first kept in
the scheduler's metadata, until a trial showed that `client.restart()` clears that and keeps the
plugin: the next job replaced the running nodes. It is now a published dataset.

## What Slurm taught

- With its default settings it accepts a job whose time limit is over the partition's, and queues it
  for ever. `up` reads the reason, and refuses those that cannot change. We expected
  `PartitionTimeLimit`; Slurm 22.05 said `PartitionConfig`.
- Debian's build runs several `slurmd` on one host, so the tests have three machines. The last has a
  mount namespace of its own, which makes a folder that is really not shared.
- It looks at time limits twice a minute, which is why one test takes half a minute.

## Start-up

A local `run` of four tiny chunks spent far longer starting than working. We suspected the election,
and the polling for it. The log cleared the election, and `perf` showed aws-lc seeding itself from
processor jitter: about 45 ms of CPU in every process that uses TLS, each `gridshift status` too.
Built with `AWS_LC_SYS_NO_JITTER_ENTROPY`, it is seeded by the kernel. Medians of 11, alternating,
from start to exit:

| nodes | jitter (7daf6d6) | kernel |
|---|---|---|
| 1 | 140 ms; 150 ms of CPU | 52 ms; 71 |
| 4 | 125 ms; 317 | 62 ms; 115 |
| 17 | 156 ms; 1,082 | 67 ms; 231 |

`up --nodes 1000`, with CLUSTER in memory, took 8.0 s before and 0.8 s after, and `down` 1.2 s and
0.2 s: one run each, the first under the heavier load. An idle node of those was then 20 MB
resident, and the largest, which we take to be the coordinator, 65 MB.

## What Dask costs

`bench/dask_hosted.py --nodes 4 --grid 150x300 --repeats 7 --p2p`: the main job on 3.2 GB, stored in
memory, on four nodes of one thread, in turn. Medians:

| started directly | beside Dask workers | Dask's P2P on the same workers |
|---|---|---|
| 0.56 s | 0.59 s | 10.3 s |

Single runs varied by more than those 5%. The script takes `--scheduler` and `--direct` for many
machines; this entry has no such figure.

On 16 one-core VMs, hosted nodes took 0.99 and 1.00 times as long as direct ones: see [docs/speed.md](1507-measurements-of-earlier-releases.md).
