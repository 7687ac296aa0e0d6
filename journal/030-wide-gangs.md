# 030: Runs on 100 machines, and gangs as wide as the cluster

Subsystem: The shuffle, and its speed

Kind: measurement

All on one-core VMs, whose speeds differ by up to a factor of two. Figures are MB/s of input for each machine.

## Lulls that coincide

With ten nodes to a machine, two years run on each machine at once, in different processes. On 16 machines the rate went
round between 20 and 300, with a mean of 173, and `vmstat` showed machines 30 to 60% idle in the troughs. Both years had begun
together. So they waited for their disks and their slowest owners together, and then the next two took their samples together.

A year that has nearly all its input now counts half against a machine (a7ff4f4). Two that end together let in one more, and
from then on they are out of step. Seven years took 170 s for 178, once each, and the lowest trough rose from 17 to 92. That gain
is within the noise; the evener rate is why it was kept. We had expected more, and had guessed wrong about the troughs: most of
their time is not idle, but spent reading spill back and selecting.

## One year on 100 machines

Two years on 256 machines are two gangs of 128. We rehearsed that with one year of 3400 x 6800 (810 GB, chunks of 92 MB) on 100.

| Version | Chunks in a batch | Seconds | Spilled |
|---|---|---|---|
| e844916 and the change above | 1 | 52.3 (cold), 44.5, 43.2, 43.0 | 8% |
| with squeezed parcels ([028](028-squeezed-parcels.md)) | 1 | 41.8 | 0.3% |
| | 4 | 36.3 (in new processes), 39.6 | 1 to 2% |
| | 6 | 44.7 | 4% |

That is 188 at first, and 223 at best, where 16 machines do 315. (The answers of these runs were not checked.)

- **Frames were 100 KB.** A batch was capped at one such chunk, and a sieved hundredth of it is too small to be worth a
  message. With four, the steady rate was 450, as high as on 16 machines. With six, the readers' buffers crowd out the owners'
  parcels, which are then merged and spilled. Readers of a wide gang may now take a quarter of the memory between them
  (8b381e6), which here is three chunks.
- **The first ten seconds go at about 100.** Until cut-offs are known every value travels, at the pace of the slowest of a
  hundred owners. Then every reader must be sent all cut-offs, twice. They are as large as a chunk, so by calculation they are
  a sixth of all bytes on the wire at this width, and a third at 300. The summary's *sent* does not count them.
- **The last four seconds read nothing.** On 16 machines the second year reads while the first is finished. Side by side, both
  finish at once. And 713 shards among 100 owners give some 8, for a mean of 7.1.

**Not built.** Cut-offs in one byte a cell: any lower bound will do, but it must never fall from one stage to the next, and a
block that holds both signs would lose most of its precision. We put the gain at a twentieth of the time. A reader that sieves
each chunk as it is read would need one chunk of memory for frames of any size; parcels would have to grow piece by piece.
Dealing fewer shards to slow machines needs their speed before the first read.

## A coordinator on a busy core

In the run with ten faults, the coordinator's machine was killed. Its successor shared one core with working nodes, and could not
shake hands with a thousand others in time. It took some thirty live nodes for silent, and resigned when more pleaded than it
heard. The third coordinator stayed, 17 s after the kill, and replaced ten leaders that it had not yet heard. Reading went on
throughout, and no owner lost what it held. Since then the threads that compute give way to those that answer (de1abc3); that
was not tried again at this size.

## One slow owner took eleven with it

2,000 chunks of 1 GB on 64 machines took 355 s at 2a284b7, where an earlier version had taken 280 s on others. Twelve owners were
moved as slow within a minute, and the input was read 2.3 times. Patience with an owner grew from the last deal, and a repair is
a deal, so after the first move there was none left for anyone. Now it grows from when the owners began to hold their shards
(f8bc5e9). The same job on the same machines then moved one owner, read 1.7 times, and gave the same bytes.

**But it took 374 s.** So the moves were not where the time went, which we had taken for granted. One of these machines had
half the others' wire rate or little more, and the rate was uneven from the start. It was not profiled, and a loss of speed with large chunks
since 080f9c2 is not ruled out.

## Counts are now checked exactly

Until now a large run's counts of valid values were only checked for plausibility, which one dropped hour would pass. The
synthetic source's rule for NaN is a hash that vectorises, so `bench/check_cells.py` now counts every cell again in fifteen lines
of C: 3.2 TB in a few minutes on eight cores.
