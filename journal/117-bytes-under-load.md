# 117: Late quantile bounds made a busy machine send more bytes

Subsystem: The shuffle, and its speed

## The problem

On a busy machine a p90 with a mean sent up to 1.45 times the bytes of the two apart. The limit of 1.1 had left the test with real nodes, and one simulated seed was an expected failure ([082](082-tests-under-load.md)).

Bounds come back with acknowledgements. A short batch stays in flight until it is acknowledged, so a busy owner stops its readers. A long batch had no such limit:
its rounds went on with old bounds until the send window was full.

Late bounds are dear. If they are in use a share `L` of the year after they are due, that much more of the year is sent unfiltered, which is `0.57 L` of the input for synthetic data.

## Options

Three nodes on a machine with a load of 50 to 65, six runs each, with [115](115-coding-the-bitmaps.md) and [116](116-pruning.md). The mean alone sends 0.4%.

| | p90 alone, % | p90 with a mean, % |
|---|---|---|
| As before | 9.2 to 10.9 | 9.5 to 10.7 |
| A round waits until the batch's earlier frames are acknowledged | 10.1 to 10.5 | 9.6 to 9.8 |
| and batches and rounds grow half as fast | 9.0 to 10.9 | 9.5 to 10.0 |
| or a quarter as fast | 8.9 to 10.4 | 9.5 to 10.1 |
| and frames linger for a tenth of the time so far, not a quarter | 9.2 to 10.7 | 8.8 to 9.0 |

We chose the wait, half the growth, and an eighth (5328fba3). The variants were switches in a build that was never committed.
Readers could instead wait at each sample share until its bounds exist. That would make the bytes exact, but every share would be a barrier that one slow read holds up, so it was not built.

## Measured

The same job at a load above 200, in % of the input.

| | Runs | p90 alone | p90 with a mean | Worst over best apart |
|---|---|---|---|---|
| d48cbbdb | 25 | 14.4 to 16.7 | 15.1 to 18.4 | 1.25 |
| the same, one node at `nice 10` | 12 | 14.4 to 17.6 | 15.7 to 20.0 | 1.35 |
| 5e155b1d | 25 | 9.0 to 11.8 | **9.1 to 9.5** | 1.02 |
| the same, one node at `nice 10` | 12 | 9.0 to 11.7 | **9.0 to 9.5** | 1.01 |

The test with real nodes has its limit of 1.1 again, and all 24 simulated seeds meet it.

## Limits

- Short batches still vary with the load, up to the number in flight. That is a seventh of this small job, and a few hundredths of a large one. Making them wait too would leave the links idle while a batch is filtered.
- A long batch pays that price. It was not measured on a slow network.
