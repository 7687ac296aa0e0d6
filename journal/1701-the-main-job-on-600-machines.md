# 1701: The main job on 600 machines

Subsystem: The shuffle, and its speed

Kind: measurement

**It was not run.** The question of [1700](1700-the-tail-of-a-wide-gang.md) stays open.

600 machines were refused: at most 500 were available. Those 500 were ready only 25 minutes after the first request, where about six were expected, and one minute before the time for the test ended.
Only a part of those 25 minutes was their start: our own work was interrupted meanwhile. The two were not timed apart.
They were given back with no job run, and cost 55 core-hours. So there are no logs, and the fix for heirs' bounds has not run on separate machines.

## Targets

The nearest runs are one year on 255 one-core machines, before that fix. A machine there has 35 GB of input, against 30 GB for two years on 600.

| Target on 600 machines | Nearest measurement |
|---|---|
| Two years in 100 s | 175 and 183 s, so a miss is likely |
| At most 1.3 reads, with a quarter killed halfway | 1.07 reads and 201 s, but with only 13 killed (5%), after 95 s |

The two runs without a kill reported 10 and 7 members as far slower than the others. The run with the kill reported 6, and two machines that were not killed fell silent.

## The figures of 0.5.0

These were in docs/scale.md. 0.5.0 is 3a5347a9, and 60cf308 is the baseline that its aims were set against. The runs are in `bench/results/separate-machines.json` at 1d1c6d4b.
The machines were shared VMs of the same kind.

### The full-size main job

A year of 11250 x 22500 is 8.9 TB, in chunks of 1 GB. The machines have one core, 3 GiB of memory and 21 GiB of scratch. Each row ran once, and runs differ by about a tenth.

| Build | Years | Machines | Faults | Time | Input read | Sent |
|---|---|---|---|---|---|---|
| 0.5.0 | 1 | 127 | none | **219 s** | 1.00 | 8.8% |
| 0.5.0 | 1 | 127 | one destroyed after 107 s | **239 s** | 1.25 | 8.7% |
| 60cf308 | 1 | 126 of them | none | 344 s | 1.17 | 10.0% |
| 1e762a7b | 2 | 254 others | none | 241 s | 1.00 | 8.4% |
| 11f7a3ef | 2 | 252 of them | one destroyed after 122 s | 238 s | 1.19 | 8.5% |
| 60cf308 | 2 | 253 of them | two nodes lost by chance | 612 s | 1.38 | 10.3% |

0.5.0 is 1.6 times as fast as 60cf308, so **the aim of twice is missed.** For 190 s the two read about equally fast, but 60cf308 read part of its input twice, and had a slow end. It also ran on new processes, which costs about 10 s.

A machine that was lost halfway through the time cost 1.09 times the time. Only a quarter of the input had been read by then, since the start is slow. A later loss costs more.

### More machines

A p90, with 8 GB for each machine.

| Build | Years | Machines | First run, s | Later runs, s | MB/s each | Cores busy | Sent |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 1 | 16 of the 127 | 15.0 | 14.3, 13.5, 12.6 | 590 | 92% | 7.1% |
| 0.5.0 | 1 | 127 | 33.9, on new machines | 23.7, 22.5, 22.4 | 356: **60%** | 87% | 10.7% |
| 11f7a3ef | 2 | 16 of the 254 | 17.7 | 16.1, 16.4 | 495 | 96% | 7.3% |
| 1e762a7b | 2 | 254 | 30.5 | 24.0, 23.9, 23.8 | 335: 68% | 91% | 9.7% |

**The aim is 85%, and is missed.** A wide gang sends more before its bounds arrive, and pays more for each message. Splitting the year among narrow gangs is slower still
([journal 152](152-a-year-among-narrow-gangs.md)). **The first run on new machines took 1.5 times a later one, and the aim is 1.3.** Every run read its input once.

Only the figures of 0.5.0 count the bounds that go back to the readers as sent. They are 0.7% of the input in the gang of 127.

### Against the baseline

Seconds for two years. The builds took turns on the same machines, each time on new processes.

| Machines | Job | 0.5.0 | 60cf308 | Sent, now and then |
|---|---|---|---|---|
| 8 of eight cores, 6 GB a core | p90 | 15.4, 15.2, 14.7 | 21.6, 22.7, 22.8 | 7.1%, 10.9% |
| 16 of one core, 3 GB each | p90 | 6.7, 6.5, 6.4 | 7.9, 7.9, 6.6 | 8.5%, 11.2% |
| | median | 8.3, 7.6, 7.9 | 7.8, 7.8, 7.4 | 12.0%, 15.8% |
| | rechunk, discarded and so unchecked | 28.7, 25.6, 25.0 | 23.1, 23.7, 23.4 | 58%, 58% |

- Machines of eight cores are 1.49 times as fast as they were, and their cores 73% busy. **The aims are 1.5 times and 85%** ([journal 151](151-threads-that-take-turns.md)).
- **The rechunk is 9% slower.** The median is as fast as it was.
- **The aims of sending 7% for a p90 and 10% for a median are missed** ([journal 156](156-smaller-feedback.md)).
- 64 machines last ran at 11f7a3ef, where the p90 and the median were as fast as at 60cf308.

### A lost node when the store is the limit

Readers then keep what they send on scratch, so that a lost owner costs no second read ([journal 102](102-replaying-sent-blocks.md)). In the runs above the cores were the limit, so nothing was kept.
This is a p90 of 2.52 GB of zstd, on 16 nodes on one busy machine, with scratch in memory: `python -m bench.scale.recovery --codecs zstd`.

| | No fault, s | Scratch | One killed halfway, s | Read from the store |
|---|---|---|---|---|
| 0.5.0 | 10.1, 10.1, 10.2 | 0.67 GB | 10.7, 10.8, 10.8: **1.07 times** | 1.04 times |
| 60cf308 | 10.1, 10.1, 10.1 | none | 14.6, 16.3, 18.7 | 1.44 times |

On a quiet VM of 8 cores, a killed node cost 0.5.0 (7be9c4ab) 1.06 times the time, 60cf308 1.64 times, and 8029ac9 1.59 times. Those are medians of three runs, and each build took 10.0 to 10.2 s without the fault.

### A thousand nodes on one machine

Two years of 300 x 600 give the same bytes on 4 and on 1,000 nodes, and 10,000 cells are exact. An idle node takes 26 MB, and the coordinator 91 MB.
That ran once: `TMPDIR=/dev/shm python -m bench.scale.many_nodes --nodes 4 1000 --long-grid none`.

Version 0.1.0 also ran 45 years (3.2 TB) on 1,000 nodes on 100 machines: in 190 s, and in 221 s through ten faults ([scale.json](../bench/results/scale.json)). That has not been repeated.
