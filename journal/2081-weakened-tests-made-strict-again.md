# 2081: Weakened tests made strict again, and the last changes read

Subsystem: Tests, simulation and outside checks

Kind: measurement

Continues [2042](2042-a-fresh-clone-and-the-changed-tests.md). Nobody else has read the changes of the first table.

| Was weaker | Now |
|---|---|
| Late publishers on GCS could leave any marker. | First only at the keys that a guard names. Since GCS publishes by renaming, DEST must be empty again. |
| `test_lost_coordinators_count_only…` started its clock before the last gain. | It starts after it, and needs 105 s less a fifth of the gain's length. That fifth may not have been saved. |
| `test_batches_go_to…` sums five jobs. | **Unchanged,** since idle nodes rightly take a stalled node's batches. A test of the leader holds one job to the same half, without a clock. |
| Seed 33600982 does not run as drawn. | **Unchanged.** A larger allowance for simulated objects would change the draws of other pinned seeds. A real node now runs two stages on S3 in exactly the least memory that their plan names, though without restarts. |
| A changed intermediate file was checked only with our own reader. | xarray must also find no array. |
| Any date of cftime in a random program could be a microsecond late. | The oracle computes the rounded mean, and the comparison is exact. Seeds 82095 and 82180 to 82195 pass. |
| Any failure that named `astype("float32")` passed for a refusal. | Only if the program has a computed or stored value that came from float32. The tie itself is still not checked. |
| The expected failure of late newcomers was not strict. | A deterministic one was added. The bug has since been mended, and both tests must pass. |

Two other changes to the random programs, for `cov` and for the axes of a coordinate, correct the expected value. They add no tolerance, and stay.

## Changes from dbd15d7c to f9a91859

The verdicts come from reading.

| Change | Verdict |
|---|---|
| `a_slow_owner_in_a_wide_gang…` allowed 110% of the reads, for 105% (6456a17c). | **A limit was loosened,** and its expected failure had no known issue. The bug is mended, and the limit is 105% again. |
| The unit test of first batches went with its fix (d981754e). | It is back. |
| `update_dest` may end with the refusal of earlier bytes, and then deletes by force. | **Weaker,** as the product is. It does not check that a write really stalls. Only the message is matched. |
| Stalls of hours run 1,400 seeds, for 400. | The old seeds are among them. The floor of 100 guarded runs is a smaller share, since GCS now guards nothing. |
| A draw with churn raises its nodes' memory to the least that fits. | The draw was wrong. No assertion changed. |
| Broken promises are reported before missed limits. | Only the order changed. |
| The stalled write on GCS, gaps in unfinished integers, and the roots of bytes | Stricter. The move on GCS has met only our own models of it. |

Each line of the known issues has a strict expected failure, but for the memory of small nodes ([2080](2080-the-last-check-of-the-promises.md)). Each expected failure has a line.
