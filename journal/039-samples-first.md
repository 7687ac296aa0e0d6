# 039: Owners that were too busy to compute their quantile bounds

Subsystem: The shuffle, and its speed

Status: partly superseded by [1302](1302-pacing-a-wide-gang.md)

## The problem

[038](038-fewer-bytes.md) left two years on 64 machines at 67% of their rate on 16, and blamed slow machines. Samples of every
machine showed the median one 60% idle for half of each year. But the few that were busy then were often other ones in the next run, and
they were computing, not receiving. So we traced each node five times a second: processor time by kind of work, samples due, frames
in hand, free memory. (The trace and the switches below were in a build that was never committed.)

**An ordinary machine tips over.** In a gang of 128, one node that read as fast as the others fell a little behind at the first
stage. Its links and its reader then took the core, and its samples got a few percent of it, with 40 to 90 of them due. Without
cut-offs it was sent 2.2 GB, for 0.84, which kept the core taken. It ran out of memory, merged 33 tiles, and held up the rest for
a quarter of the job. Among a hundred machines, one nearly always does.

## What we tried

Seconds for one year, 8 GB a machine, on one-core VMs. Each version ran on new processes, so its first run touches fresh memory.

| | 32 VMs | 128 others |
|---|---|---|
| before (2435897) | 25.1, 23.6, 23.3 | |
| a reader packs nothing while its owner's samples are due | 22.6, 17.4, 18.2 | |
| and frames pass a tile that is being sampled (9932a1e) | 30.7, 22.7, 18.6 | |
| the same, but one frame at a time | 23.0, 19.5, 17.9 | |
| the reader waits, and shards are dealt by speed (b1977ec) | 22.9, 18.4, 17.8 | as two gangs on 255: 47.1, 49.3, 43.4 |
| and a frame fills until its owner has answered the last (63f61aa) | | 44.2, 37.8, 40.8 |
| **instead, no frame gets credit while samples are due (6959295)** | | 42.4, 31.2 |

The runs on 128 shared their S3 server with another cluster, and their answers were not checked. Of the others, a few were.

**The choice: samples go before everything.** It is two waits on a semaphore that was already there. Frames stay in their sockets, the
sample has the whole core, and the same frames take the new cut-offs back. The reader's half is worth a quarter on 32 machines, 12% on 16
and 15% on a long job with small chunks. The frames' half changes nothing on 64 (20.7 and 21.8 s for 19.8 and 21.4, on other VMs), and sends 6% more there.
For 128 the evidence is the trace and **one warm run**. Our machine time ended before we could repeat it on 255.

**Wrong guesses.**

- *That stalls were the trouble.* Letting frames pass busy tiles removed the stalls, and with them the only thing that had
  left the sample any of the core. A longer window and more batches in flight gave nothing once the reader waited.
- *That the laggard drowned in short frames.* Readers that are held up do send shorter ones. We built the remedy before we had
  traced a gang of 128; the laggard had no more frames than anyone else.
- *That frames which trail behind a sample are enough of a brake.* They are among 32. Among 128, reading them off their sockets is what takes the core.

## Dealing by speed

With samples first, a really slow owner still finishes last. Moving its tiles costs more than finishing them, so only the deal can help.

| How to know a node's speed | |
|---|---|
| A short test of the processor | It had not told slow VMs from others (038). |
| A trial all-to-all before each wide gang | Not built: about a second in twenty. |
| Deal again after the first batches | Not built: some input is read twice, on a healthy cluster. |
| **The mean of its shares of owning and of reading, last time (609a38a)** | It needs no clock, and covers cores, network and neighbours alike. It cannot help a node's first sub-shuffle. |

We emulated 32 machines on one, with processor quotas, and gave four of them 0.4 to 0.7 of the others' speed. A year took 28, 28 and 32 s before
and **18, 18 and 18 s** at 609a38a; without the deal, at 9932a1e, it took 27. First runs, on a very busy machine, took 38 s before and 51 s after. On
the 32 VMs, which were much alike, the deal changed nothing. A reviewer found that short sub-shuffles branded healthy nodes (f8f6ff8).

## What is left

A gang of 128 takes in 2,400 frames a node where one of 32 takes 1,400, and its samples come a little later. Fresh memory costs
these VMs about 2.6 ns a byte, which is most of what a first run loses. An owner could shrink what it holds at each sample,
since most of it then lies beyond the new cut-offs; that would save both memory and the later scans.
