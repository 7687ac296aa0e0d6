# 110: Wide gangs on 254 machines, slowed by a node that was in two of them

Subsystem: The shuffle, and its speed

Kind: measurement

## The problem

Two years on 254 one-core VMs ran at two thirds of the rate of 16, for each machine. We took the width for the cause: a gang of 127 has
short frames, many links, and nearly always a slow machine. All runs here are of a p90 of two synthetic years, 8 GB a machine, on the same 254 VMs.

## What it was

`bench/scale/separate_machines.py` samples every host twice a second. The cores were only 62 to 78% busy, but one host was busy throughout,
and it was **another one in every run**. The coordinator is in no gang, which left 253 nodes, and the share of each year was rounded up to 127.
So one node owned tiles of both years, and both gangs went at its pace. On 253 machines, the same build had no such host.

| | First run | Later runs, s | Cores busy |
|---|---|---|---|
| 254 machines, the share rounded up | 42.7 on new VMs; 38.1 | 32.5, 33.0; 29.8, 31.4 | 62 to 78% |
| 253 machines, the same build | 29.2 | 23.5, 22.7 | 92% |
| **254 machines, the share rounded down (1e762a7b)** | 30.5 | 24.0, 23.9, 23.8 | 89 to 92% |

Journal 039 saw "an ordinary machine tip over" in nearly every gang of 128. Some of that may have been this.
A gang that loses a member could get the same trouble by taking a node of the other gang. Now it takes only nodes that have less to do than its own.

## The designs that we compared

| Design | Later run, s | Sent | |
|---|---|---|---|
| **Two gangs of 126** | 23.5, 22.7 | 9.7% | |
| Fewer owners than readers: 84 of 126, so longer frames and fewer links (f5176580) | 28.3 | 10.3% | Owning is about half of the work. The owners fell behind, and the cores were 79% busy. |
| Frames held until they are full, and 2.6 times as long (f5176580) | 23.4 | 9.9% | No gain. |
| Three batches in flight for five, so that bounds come sooner (f5176580) | 26.7, for 24 | 9.4% | Fewer bytes, but the cores were 82% busy. |
| A year split in time among four gangs of 32 | 39.9, for 29.1 | 14.0% | Only its first half was run: see below. |

Each ran twice, and the second run is given. The switches were removed in d29b6ec7.

**Splitting a year in time was not built.** Its first half can be run as a request: the p90 of each quarter, in eight gangs of 32, with the result discarded.
The merge could only add to that. Both of those runs had nodes in two gangs, so their times say little. Their bytes do: each gang has a quarter
of the sample, so its bounds are twice as wide. And each owner selects bounds for four times the cells. Computing took 36 s of each core, for 26.
On 64 VMs, two gangs of 32 took 17.3 s and one of 63 took 18.4, so width by itself costs little. [152](152-a-year-among-narrow-gangs.md) repeats this comparison cleanly. Two-level routing was not tried: it sends every byte twice.

## What is left

- A job has about 4 s in which the cores are not full: the start, the last tiles, and the commit. That is a sixth of these runs.
- Feedback is not counted as sent. At full size a leader, which owns nothing, received 1.6 GB, and an owner 7 to 9.
- On these VMs the tunnel and its kernel threads took two fifths of the busy time while bounds were loose. One node was profiled.
- The first run on new processes takes 1.27 times a later one. It opens 126 links on each node, and touches fresh memory.
