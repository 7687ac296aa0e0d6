# 107: Shortening the test suite

Subsystem: Tests, simulation and outside checks

## The problem

`make test` ran its parts one after another, and each left cores idle: the Python tests wait for timeouts, and the release build and
each Rust test binary end on a few cores. On 32 cores with a load average of 130 to 220, the two runs of pytest took 8 and 11 minutes,
the tests marked `alone` 4, and the Rust tests over 12. In sequence that is over the limit of 25.

## Options

| Option | Result |
|---|---|
| Compile `reduce` and `sim` at level 3, since a profile showed their kernels first | One sweep took 98 core seconds for 111, and another 10 for 10. Not worth a slower build after each edit. |
| Fewer seeds or examples | It weakens the tests. |
| **Run the Rust tests and both runs of pytest side by side, and then the tests marked `alone`** | In two runs by hand under the load above, we traced two failures to the load (below). |

Our wrong guess was the profile: it named the kernels, but they gained little from the higher level.

## What the first whole run found

- Single labels were taken in the order of a Python set, so whether `drop=True` dropped a coordinate over two dimensions depended on the process's hash seed.
- Bit-packing took any bytes for a preamble and its sections, and dropped what those did not describe. A branch with several reductions is a container
  inside a container, so its jobs could fail with a malformed block. By chance the misread lengths had been too long to pack, until the preamble grew by 16 bytes.
  Such a part is now left as it is, so it is not compressed.
- The extreme of a computed integer, such as the daily maximum of a count, showed the least `int64` for a period without time steps. It now has a `_FillValue`.
- Two jobs saw their sample data change, because another environment had been hard-linked to it. Packages are now copied.
- NumPy 2.6 defines `positive` for booleans, and we refused it.
- The generator of masks drew -1 for a 64-bit array that is read as unsigned. The engine rightly refuses to round that minimum.

We also looked for the false straggler of [080](080-one-straggler-rule.md) in gangs of more than two: six overlapping jobs on three to five nodes,
mostly one of one core among others of four, without a fault. No member was excluded in 48 seeds, so the rule stays as it is.

## What is left

On real nodes, a p90 with a mean misses its limit of 1.1 times the bytes sent apart when other work takes the cores. At a load average near 190 it did so in 7 of 16 runs,
and about as often at 238e92f. With all three nodes on one core it did so in 11 of 16, by up to 1.45, so the excess is not only noise.
We suspect that the rounds of a long batch run ahead of a starved owner's bounds, where short batches wait for the leader. The limit is unchanged.

Behind three equal links of 10 MB/s, a healthy owner was taken for a straggler in one run of six, under load, and the input was read 1.93 times.
We suspect that the queue gathers at one link by chance, and the others, with one frame arriving at a time, count as idle. That was the cause, and [080](080-one-straggler-rule.md) has the fix.
