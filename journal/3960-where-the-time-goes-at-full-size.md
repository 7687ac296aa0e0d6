# 3960: Where the main job's time goes at full size

Subsystem: The shuffle, and its speed

Kind: measurement

## The question for separate machines

Two full-size years took 165 s on 499 machines ([1901](1901-two-years-on-499-machines.md)), and the records of that run were lost. Before any speed work we need to know which of three
things holds: the machines are busy, a few of them are late, or they wait for each other. One machine cannot say. It has no room for 500 nodes with chunks of 1 GB, its nodes are
all equally fast, and its network costs almost nothing. The job is two gangs of 250, which share one store for their results, so the smallest cluster that answers this is the largest that we can get.

## The table

This is 0.8.0 on 499 shared VMs of one core and 4 GiB, with one more of eight cores as the S3 server of CLUSTER and DEST. The target has 600, but more than 500 have been refused twice,
so we did not ask again. The input is two synthetic years of 11250 x 22500: 17.76 TB, or 35.6 GB a machine. The job ran twice on the same nodes. Only the second run was traced.
The first answer was checked against the reference, and the second had its bytes. The records are in [full-size-phases.json](../bench/results/full-size-phases.json).

| | Seconds | How it was found |
|---|---|---|
| **The job** | **146 on new nodes, then 135** | 1.002 and 1.001 reads; 8.9% sent; 3.5% spilled |
| Computing alone | 31 | Each machine ran a p90 of 4.7 GB by itself, with no network: 1,142 MB/s in the mean, 487 to 1,646 |
| Sending alone | 26 | Each machine sends and receives 3.15 GB. Plain TCP in two groups of 250 gave 120 MB/s in the mean, 30 to 218 |
| **The limit** | **57** | Their sum, since a machine has one core and its network runs on that core. With a free network it would be 31 |
| The job over the limit | 2.6, then **2.4** | |

Both parts of the limit come from our own kernels and our own share of bytes sent. So it bounds this design, and not every design.

| Phase of the second run | Half of the machines had finished | 90% | The last | Tail | Why the last ones were last |
|---|---|---|---|---|---|
| Reading and filtering | 109.8 | 110.9 | 113.5 | 2.6 | A slower machine: it took 1.8 s to make a chunk, where 0.23 is usual |
| Receiving and merging | 114.7 | 115.5 | 120.1 | 4.6 | Two slower machines with a full share of tiles. The hypervisor took 26 and 34% of their time, and 17% of the others' |
| Selecting the quantiles | 117.9 | 119.0 | 125.7 | 6.7 | The same two |
| Staging in DEST, and committing | 122.1 | 123.1 | 134.4 | 11.3 | Waiting for others. The last owner had staged at 125.9. The last two are, by all signs, the two leaders: they own no tile, and publish 3,784 files while 497 machines are idle |

| Share of the cores' time, until 99% was read (111 s) | First run | Second run | From |
|---|---|---|---|
| Computing: the node's own code | 34% | 39% | The process's counters |
| The kernel, for the node: sockets, page faults and files | 15% | 10% | The same |
| Sending, outside the node: the network's tunnel and interrupts | 26% | 27% | What is left of the machine's busy time |
| Taken by the hypervisor | 16% | 17% | The machine's counters. It is 4% on an idle machine, and rises and falls with the traffic |
| Waiting for the disk | 0.1% | 0.3% | The same |
| Idle: waiting for frames, or for other machines' bounds | 9% | 6% | The same. The engine charges 3 s to the network, 6 s to spill, and none to memory or the store |

| Single steps of the second run | Count | Typical | Slowest 1% | Slowest |
|---|---|---|---|---|
| Making one chunk of 1 GB | 17,503 | 0.23 s | 1.5 s | 11 s |
| Filtering, or merging one frame | 18.4 million | 0.1 ms | 72 ms | 5.2 s |
| One write or read of spill or of a log | 14.5 million | under 0.05 ms | 16 ms | 0.6 s |
| An owner's or leader's unbroken wait for DEST | 751 | 3.3 s | 6.5 s | 9.6 s |

Steps are timed by the clock on a busy core, so they include waits for it. The trace lost 3.3 million of its 37 million events, so its counts are low.

| Share of the input that had been read | 10% | 25% | 50% | 75% | 99% |
|---|---|---|---|---|---|
| Seconds, second run | 27 | 52 | 77 | 98 | 111 |
| Share of all bytes that had been sent | 27% | 53% | 73% | 89% | 98% |

## What it says

**The machines are busy, so each must be given less to do.** They are idle for 6% of the reading, and the tail of the reading is 2.6 s. Better balancing or coordination can gain little there.

1. **The network takes about as much as the node.** The tunnel and the hypervisor's extra share are 40% of 111 s, or 44 s, where the same bytes in messages of 1 MiB take 26.
   A gang that sends nothing, or little to few peers, saves all of that. That is the case for stripes.
2. **The node takes 55 s for what takes 31 s alone.** The difference goes with the number of small steps: 33 million, of which most last under 0.1 ms.
   Fewer and larger frames, and spill that is written in larger pieces, are the leads for chunks that cannot be cut.
3. **The first quarter of the input takes 47% of the reading, because it sends 53% of the bytes.** Time follows the bytes that are sent, and not those that are read.
4. **The end takes 24 s, in which the cores are mostly idle:** 8 s until nine tenths have selected, 4 s for staging, and 12 s for the slowest owner and the commit. That is a sixth of the job, and it is the same with stripes,
   unless they end at different times. One S3 server is part of the cause.
5. **Healthy machines are excluded as stragglers:** 13 in the first run and 3 in the second. In the first run all were excluded within 14 s of each other. It cost 0.2% more reads.

**A wrong guess:** that tracing would slow the job too much to be of use. The traced run was the faster one, though it had the advantage of warm nodes. Its trace has 3.6 GB, and takes three minutes to read.

The machines cost 136 core-hours, of which 78 went before the first job, on starting them and copying 140 MB to each.

## To repeat it

    python -m bench.scale.separate_machines --hosts HOSTS --index N --years 2 \
        --node-options='--memory=3GiB --scratch-budget=16GiB' ./gridshift=full-size,full-size+trace

The parts of the limit are a local `run` of the main job on `synth://?years=2019..2019&grid=300x450&seed=7`, and `all-to-all --seconds 8`, on every host.
