# 063: Five optimisations of the data path, each switched off

Subsystem: The shuffle, and its speed

Kind: measurement

Status: superseded by [1301](1301-the-readers-log.md)

A review listed five mechanisms whose gain had never been shown. We put a switch on each in a build of 53f8844, and ran the variants
in turn on one **busy** machine (32 cores, a load of 25 to 50), so the figures are CPU seconds of all nodes and bytes, not wall time.
The machine has no instruction counter. Each figure is a median of 7 runs (6 on 32 nodes) of one year of `synth://`. Nodes at different
loopback addresses count as different machines. No real network or slow machine was involved.

| Mechanism | Setting | With | Without | Choice |
|---|---|---|---|---|
| Bracketing in quickselect | ns a key, 8,760 keys: p90; median | 0.32; 0.38 | 0.43; 0.56 | **Kept** |
| | 2,200 keys; 87,600 | 0.56; 0.28 | 0.59; 0.54 | |
| Four stages, against the best two | p90, 12 nodes: sent; CPU s | 11.6%; 12.4 | 13.1%; 12.5 | **Kept** |
| One-machine mode | p90, 2 nodes: CPU s; sent | 6.77; 25.1% | 7.29; 20.3% | **Kept** |
| | median: CPU s; spilled | 9.26; 208 MB | 8.83; 0 | |
| Later compaction where memory is ample | p90, 32 nodes: CPU s; tiles compacted of 72 | 25.5; 0 | 24.3; 1 | **Removed** |
| Bounds in a byte a cell | p90, 12 nodes: feedback, of the input; CPU s | 0.16%; 12.6 | 0.57%; 12.3 | **Kept** |
| The send buffer | p90, 12 nodes: frames; sent; CPU s | 2,863; 11.9%; 12.6 | 5,883; 11.4%; 12.7 | **Simplified** |

**Bracketing. Wrong guess:** [004](004-selection-kernels.md) saw no gain, and neither did our whole jobs (6.77 against 6.78 CPU s) or the
kernel benchmark, whose runs differ by half on this machine. We had already deleted it when a test that alternates the two variants
600 times in one process showed that it saves a third of quickselect. That is about 1% of a job whose columns are long.

**Stages** cost nothing here and save an eighth of the bytes, which is the gain where the wire is the limit.

**One-machine mode** has two parts. A quantile in a tail gets no upper bounds, and that is where the gain is. Samples are also counted
as dearer (`quantile.local_sample_cost`), and that shows none: with the network's value, in 9 runs, p90 takes 6.04 CPU s for 6.15, and the
median 7.92 for 8.47, and spills nothing. We removed it, and put it back. Without it `test_one_slow_disk` spills 62 MB, less than the 64 MiB that the
test demands to know that it tests anything. It should go once that test has a larger job.

**Later compaction** (at four times the compacted size, for three) was added together with another change in
[038](038-fewer-bytes.md), and never measured alone. We see no gain, and it reserves a third more room. It was meant for very slow owners
on 64 VMs, which we could not run. `shuffle.compaction_multiple=4` brings it back for such a test.

**Bounds in a byte.** Every reader gets every cell's bounds, so feedback grows with the gang. At 128 nodes it would be about 6% of the
input in place of 1.7%, beside 11% of blocks. That is an extrapolation. `bytes_sent` does not count feedback.

**The send buffer** halves the frames. On loopback that saves nothing; on VMs it saved 8% (038). It used to track the batch that began
last, and count batches held against batches sent. It is now flushed by size, by a timer, or when no batch is being read. The timer is
a quarter of the time since the first batch began, and at most half of the peer timeout. The first four rounds never wait. A batch
that hangs in the store can therefore no longer hold other batches' frames until the leader has them read again.
The job in the table now sends 3,358 frames (2 runs).

**Wrong guess:** the timer was first half of that time, for every round. `test_node_slowed_tenfold_while_reading_has_its_work_moved` then failed
once: the slow node received 0.53 of a healthy one's bytes, and the limit is 0.5. In 12 runs of each, that share averaged 0.24 with the old buffer,
0.31 with this timer, and 0.25 with none. With the rule above it averages 0.25, and is at most 0.35.

