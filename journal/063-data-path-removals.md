# 063: Five mechanisms on the data path, measured again

A review listed five mechanisms whose gain had never been shown. We put a switch on each in a build of 53f8844, and ran the variants
in turn on one **busy** machine (32 cores, a load of 25 to 50), so the figures are CPU seconds of all nodes and bytes, not wall time.
The machine has no instruction counter. Each figure is a median of 7 runs (6 on 32 nodes) of one year of `synth://`. Nodes at different
loopback addresses count as different machines. No real network or slow machine was involved.

| Mechanism | Setting | With | Without | Choice |
|---|---|---|---|---|
| Bracketing in quickselect | ns a key, 8,760 keys: p90; median | 0.32; 0.38 | 0.43; 0.56 | **Kept** |
| | 2,200 keys; 87,600 | 0.56; 0.28 | 0.59; 0.54 | |
| Four stages, against the best two | p90, 12 nodes: sent; CPU s | 11.6%; 12.4 | 13.1%; 12.5 | **Kept** |
| One-machine mode | p90, 2 nodes: CPU s; sent | 6.77; 25.1% | 7.29; 20.3% | See below |
| | median: CPU s; spilled | 9.26; 208 MB | 8.83; 0 | |
| Later compaction where memory is ample | p90, 32 nodes: CPU s; tiles compacted of 72 | 25.5; 0 | 24.3; 1 | **Removed** |
| Bounds in a byte a cell | p90, 12 nodes: feedback, of the input; CPU s | 0.16%; 12.6 | 0.57%; 12.3 | **Kept** |
| The send buffer | p90, 12 nodes: frames; sent; CPU s | 2,863; 11.9%; 12.6 | 5,883; 11.4%; 12.7 | **Simplified** |

**Bracketing. Wrong guess:** [004](004-selection-kernels.md) saw no gain, and neither did our whole jobs (6.77 against 6.78 CPU s) or the
kernel benchmark, whose runs differ by half on this machine. We had already deleted it when a test that alternates the two variants
600 times in one process showed that it saves a third of quickselect. That is about 1% of a job whose columns are long.

**Stages** cost nothing here and save an eighth of the bytes, which is the gain where the wire is the limit.

**Later compaction** (at four times the compacted size, for three) was added together with another change in
[038](038-fewer-bytes.md), and never measured alone. We see no gain, and it reserves a third more room. It was meant for very slow owners
on 64 VMs, which we could not run. `shuffle.compaction_multiple=4` brings it back for such a test.

**Bounds in a byte.** Every reader gets every cell's bounds, so feedback grows with the gang. At 128 nodes it would be about 6% of the
input in place of 1.7%, beside 11% of blocks. That is an extrapolation. `bytes_sent` does not count feedback.

**The send buffer** halves the frames. On loopback that saves nothing; on VMs it saved 8% (038). It used to track the batch that began
last, and count batches held against batches sent. It is now flushed by size, by a timer, or when no batch is being read. The timer is
half of the time since the first batch began, so that early samples are not delayed, and at most half of the peer timeout. A batch
that hangs in the store can therefore no longer hold other batches' frames until the leader has them read again.

