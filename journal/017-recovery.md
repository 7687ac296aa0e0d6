# 017: Four designs for recovering a lost node's data

Subsystem: Lost nodes, stragglers and coordinators

Status: partly superseded by [102](102-replaying-sent-blocks.md)

## The problem

An owner holds a slice of every input that has been read. When it is lost, its shards are dealt again,
and every batch that they lack was read again whole. Where the store is the limit, one node of 16 killed
halfway therefore cost 1.53 times the bytes and 1.6 times the time, to recover a sixteenth of the data.

## Four designs

| | | Commit | Lines added |
|---|---|---|---|
| **whole** | Read the lacking batches again, whole. | `4d2dd75` | |
| **ranges** | Read only the chunks that the lost tiles touch, and of an uncompressed chunk only their rows. | `be96f56` | about 100, without tests |
| **replay** | A reader keeps its frames on spare scratch. The leader gives a lacking batch to the reader that kept it. | `cd284aa`, removed in `33c24e1` | 209 |
| **parity** | A reader keeps the XOR of what a batch sent to each owner. It borrows the survivors' parcels back to rebuild the lost ones. | `6f090ab`, removed in `99f7ceb` | 384 |

Replay and parity bring back parcels that were sieved by the dead owner's cut-offs. So readers hand those
cut-offs to the heir, which makes none of its own and proves its answers by them. Parity also forbids
owners to merge, and fails over to reading if a survivor has finished its shard or a second owner is lost.
With both, the batches that the dead node had read itself are read again.

## Measured

`bench/recovery.py`: one year of 600 x 150 (3.15 GB; 2.52 GB with zstd), 16 nodes of one thread, one tile
each. **The store is scaled down eightfold, to 16.25 MB/s a node**, so that it and not the processor is
the limit. A node other than the coordinator is killed when half the input has been served. The designs ran
alternately, and every answer equalled NumPy's. All four were built on `6f915e1`.

The machine was very busy (a load of 50 to 200 on 32 cores), and up to four of these series ran at once.
Throttled times repeat well; CPU seconds do not. Scratch was on tmpfs and the network was loopback, neither
of them throttled, which flatters replay and parity. Owners had the memory not to spill.

Median time of the 90th percentile with a node killed, against the first design without a fault:

| | whole | ranges | replay | parity |
|---|---|---|---|---|
| uncompressed | 1.61 | 1.10 | 1.09 | 1.14 |
| zstd | 1.60 | 1.61 | 1.09 | 1.15 |
| scratch without a fault, as a share of the decoded input | 0 | 0 | 25% | 3% |

## The choice

**Ranges.** It costs nothing until a node is lost, keeps no state, and leaves cut-offs, merges and budgets
alone. The archive that Gridshift is for has 1 GB to an hour of 11250 x 22500 floats: it is uncompressed,
and there ranges is as good as replay. It also serves compressed archives that are chunked or sharded in
space, and, unlike the other two, a cut-off that missed.

**Replay is the better design for compressed chunks of the whole globe, and that gain is given up.** So is
its gain on `synth://`, which makes whole chunks. The reasons:

- Losses are rare. If a node fails once a year, one of 600 does so in 0.6% of five-minute jobs; if once a
  month, in 7%. (These rates are assumed, not measured.) At 0.5 of a job saved each time, that is 0.3% to
  3.4% of the mean wait. The slowest 5% feel it only if nodes fail more often than every 40 days.
- Every job would write nearly all that it sends to scratch: a quarter of the input for the 90th
  percentile, 30% for the median, and by the same rule all of it for a rechunk.
- The trial is the small half of the work. Kept frames take room that admission has promised to the next
  sub-shuffle, so they need eviction, and their index is outside the memory budget.

Where nodes are taken away every few hours and the input is compressed, start again from `cd284aa`.

Parity saves scratch, but a repair sends half as much again over the network, and it was slower than
replay in every throttled run with a fault.

## Wrong guesses

- That replay would show plainly in CPU time. Its medians without a fault were 11%, -2%, 20% and 8% above
  whole's, and 4% unthrottled, but ranges, which then does the same work as whole, differs by up to 8%.
  The case against replay rests on scratch and on code, not on these figures.
- That sieved parcels would be the hard part of replay. Cut-offs already name their ancestors, so the heir
  only has to take the latest.

## What ranges does not do

- It reads one range of a chunk. A chunk of several hours is narrowed in time alone, and two owners lost
  far apart cost all the rows between them. Chunks with a checksum, and inner chunks, are read whole or not at all.
- Later passes and narrow selections could use the same path. They do not, so that a run without a
  fault reads just what `plan` says.

A range that is too narrow cannot give a wrong answer: the kernel is told which region it was given, and
refuses a tile that lacks an element. The simulation's source narrows to rows. With the range cut down to
the first lost tile, 25 of 60 seeds fail; as it is, none of 1,000. `tests/test_repair.py` kills a real node
and bounds the bytes read; the first design fails it, at 2.0 times the plan.

## Every run

Times and CPU seconds are in the order of the runs. Scratch is the peak over all nodes.

The 90th percentile:

| input | node killed | design | time, s | store, GB | sent, GB | scratch, GB | CPU, s |
|---|---|---|---|---|---|---|---|
| plain | no | whole | 12.40, 12.50, 12.69 | 3.15 | 0.83-0.84 | 0.00 | 13.6, 12.1, 13.4 |
| plain | no | ranges | 12.42, 12.47, 12.74 | 3.15 | 0.84-0.85 | 0.00 | 13.8, 13.0, 14.0 |
| plain | no | replay | 12.42, 12.42, 12.71 | 3.15 | 0.83-0.84 | 0.78 | 15.2, 14.6, 14.9 |
| plain | no | parity | 12.42, 12.67, 12.79 | 3.15 | 0.83-0.84 | 0.07-0.08 | 13.5, 12.4, 15.2 |
| plain | yes | whole | 19.96, 20.11, 20.25 | 4.81-4.82 | 0.86 | 0.00 | 17.0, 14.3, 15.7 |
| plain | yes | ranges | 13.81, 13.97, 13.80 | 3.36 | 0.86-0.89 | 0.00 | 13.5, 13.3, 14.4 |
| plain | yes | replay | 13.18, 13.57, 13.73 | 3.25 | 0.84-0.88 | 0.75-0.77 | 16.1, 13.4, 14.3 |
| plain | yes | parity | 13.86, 14.28, 14.45 | 3.34-3.35 | 1.25-1.32 | 0.08 | 19.6, 15.3, 16.4 |
| zstd | no | whole | 9.98, 9.96, 10.29 | 2.52 | 0.84 | 0.00 | 19.6, 19.4, 16.9 |
| zstd | no | ranges | 10.01, 9.96, 10.16 | 2.52 | 0.83-0.85 | 0.00 | 18.6, 20.1, 16.8 |
| zstd | no | replay | 9.97, 10.06, 10.13 | 2.52 | 0.83 | 0.77-0.78 | 20.3, 19.0, 17.8 |
| zstd | no | parity | 9.93, 10.10, 10.28 | 2.52 | 0.83-0.84 | 0.08 | 19.3, 18.4, 19.6 |
| zstd | yes | whole | 15.82, 16.12, 15.99 | 3.85-3.86 | 0.83-0.87 | 0.00 | 23.6, 23.0, 24.1 |
| zstd | yes | ranges | 15.83, 16.08, 16.21 | 3.83-3.84 | 0.86-0.87 | 0.00 | 22.0, 23.4, 23.4 |
| zstd | yes | replay | 10.66, 10.87, 11.12 | 2.60 | 0.86-0.87 | 0.75 | 19.6, 21.0, 22.9 |
| zstd | yes | parity | 11.20, 11.44, 12.14 | 2.67-2.68 | 1.26-1.29 | 0.08 | 24.1, 21.1, 22.2 |

The median:

| input | node killed | design | time, s | store, GB | sent, GB | scratch, GB | CPU, s |
|---|---|---|---|---|---|---|---|
| plain | no | whole | 12.86, 12.68, 12.76 | 3.15 | 1.03-1.04 | 0.00 | 13.7, 13.2, 15.1 |
| plain | no | ranges | 12.54, 12.66, 12.68 | 3.15 | 1.01-1.02 | 0.00 | 14.9, 16.2, 13.0 |
| plain | no | replay | 12.68, 12.78, 12.57 | 3.15 | 1.01-1.03 | 0.94-0.96 | 16.5, 17.9, 14.9 |
| plain | no | parity | 12.85, 12.62, 12.66 | 3.15 | 1.01-1.03 | 0.07-0.08 | 15.8, 14.7, 13.9 |
| plain | yes | whole | 20.05, 20.17, 20.16 | 4.81 | 1.05-1.06 | 0.00 | 17.4, 15.2, 15.9 |
| plain | yes | ranges | 14.23, 13.92, 13.76 | 3.36 | 1.07 | 0.00 | 16.9, 14.4, 14.5 |
| plain | yes | replay | 13.72, 13.53, 13.62 | 3.25 | 1.06-1.07 | 0.92-0.93 | 15.6, 14.8, 13.6 |
| plain | yes | parity | 14.57, 14.30, 14.33 | 3.34-3.35 | 1.62-1.67 | 0.08 | 19.6, 18.4, 16.3 |
| zstd | no | whole | 10.16, 10.34, 10.10 | 2.52 | 1.03 | 0.00 | 18.5, 19.8, 17.5 |
| zstd | no | ranges | 10.17, 10.16, 10.07 | 2.52 | 1.01-1.03 | 0.00 | 17.8, 19.4, 17.4 |
| zstd | no | replay | 10.17, 10.29, 10.20 | 2.52 | 1.01-1.02 | 0.94-0.96 | 21.5, 20.0, 19.3 |
| zstd | no | parity | 10.25, 10.32, 10.16 | 2.52 | 1.01-1.03 | 0.08 | 21.6, 20.4, 18.9 |
| zstd | yes | whole | 16.00, 16.32, 16.10 | 3.83-3.85 | 1.06-1.07 | 0.00 | 24.8, 27.7, 23.0 |
| zstd | yes | ranges | 16.23, 16.23, 16.00 | 3.84 | 1.06-1.08 | 0.00 | 28.0, 23.6, 22.5 |
| zstd | yes | replay | 11.21, 11.07, 11.06 | 2.60 | 1.05-1.09 | 0.91-0.94 | 25.3, 20.3, 19.2 |
| zstd | yes | parity | 12.16, 11.74, 11.67 | 2.67-2.68 | 1.66-1.69 | 0.08 | 25.9, 22.6, 21.9 |

The 90th percentile with no throttle, on 8 shared cores. The noise is as large as most differences.

| input | node killed | design | time, s | store, GB | sent, GB | scratch, GB | CPU, s |
|---|---|---|---|---|---|---|---|
| zstd | no | whole | 2.07, 2.01, 2.07, 1.80, 2.23 | 2.52 | 0.86-0.90 | 0.00 | 13.9, 14.1, 12.7, 11.7, 14.9 |
| zstd | no | ranges | 1.90, 2.18, 2.15, 1.63, 2.05 | 2.52 | 0.86-0.89 | 0.00 | 12.1, 16.0, 15.0, 12.2, 14.2 |
| zstd | no | replay | 1.68, 2.55, 2.21, 1.83, 2.15 | 2.52 | 0.86-0.87 | 0.80-0.82 | 12.0, 17.4, 14.9, 13.4, 14.5 |
| zstd | no | parity | 1.87, 2.22, 1.90, 1.92, 2.21 | 2.52 | 0.87-0.89 | 0.08 | 11.8, 14.6, 12.4, 13.8, 13.1 |
| zstd | yes | whole | 2.25, 2.58, 2.19, 2.59, 2.43 | 3.83-3.86 | 0.87-0.92 | 0.00 | 14.2, 17.8, 16.0, 16.6, 15.7 |
| zstd | yes | ranges | 2.44, 2.16, 2.31, 2.66, 2.17 | 3.83-3.92 | 0.89-0.91 | 0.00 | 16.9, 15.4, 16.7, 18.9, 14.4 |
| zstd | yes | replay | 2.24, 2.23, 1.80, 2.40, 1.87 | 2.60-2.61 | 0.89-0.91 | 0.79-0.82 | 14.5, 15.3, 13.2, 16.4, 12.5 |
| zstd | yes | parity | 2.79, 2.81, 2.29, 2.32, 2.73 | 2.59-2.73 | 1.33-1.36 | 0.08 | 19.4, 19.4, 14.7, 15.5, 17.0 |
