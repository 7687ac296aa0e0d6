# 1561: Plans that an append barely changes, and stored partial sums

## The problem

An update keeps a sub-shuffle only if its recipe is the same ([1560](1560-a-result-is-a-chain-of-revisions.md)). But the sizes of [1421](1421-commit-tile-and-file-chosen-by-bytes.md) came from means over the whole selection,
so one new day moved every tile of a station's series. A mean over all years was one sub-shuffle along time.

## Sizes

| Option | |
|---|---|
| Record the sizes in DEST, and give them to the planner | Not built. An archive that begins with a week would keep that week's chunks for ever. |
| **Derive them from what an append does not change** | Chosen. |

A year is the selection's second calendar year. A short last tile counts as a fraction. A commit that is sized by its bytes gets a power of two of parts.
The first version lacked the fraction, and a test of appends to ten years found the global mean's commits moving on the last day of 1989.
A selection of under three calendar years may still be computed anew. So may a function of whole series, and a stage when its years pass 64.

## A plan for updates

It commits each year by itself, however small, and reduces all of time in a stage of its own. Plain plans do neither, since each further commit of a later stage checks the earlier stages' inputs again.
So the first update of a plain result may compute everything. If the plain plan has one stage and would only resume, the update uses that.

Plain runs could have kept their intermediate files too. They do not: those can be far larger than the result, and tell more.

## Partial sums

| Option | |
|---|---|
| Each year's rounded sum | The mean would differ from a fresh run's in its last bit. |
| The accumulators' pages, as a new kind of file | Not built. It would serve every reduction, but needs a reader and an exchange of its own. |
| Three terms, and an error if more are needed | Not built. Values near zero would fail an update that a fresh run computes. |
| **As many `float64` terms as the input's type can need** | Chosen: 6 for `float32`, 41 for `float64`. The unused ones are zeros, and compress. |

The second stage is an ordinary exact sum of the terms, divided once by the sum of the counts. A climatology uses the longest calendar periods that each lie in one group.
The first version left the terms of a cell without values unwritten, and gave it a mean of 0. The test of extreme values found that.

Not split: variances, weighted means, `min_count`, windows, several keys, and hours of the day. A `float64` period whose sum exceeds 1.8e308 becomes infinite.

## A source that changes under a job

A sub-shuffle whose input is replaced while it runs starts again, up to three times. That replaced the retry for what looked like an append. It does not if a chunk is gone: with `fill`, a source that is being deleted would have given NaN.
An update whose committed part goes stale is run again by its client.

**The comparison of partly filled chunks (720, 933) stays.** A plain job may not change a published chunk, so without it an append would fail any job whose last year had committed.
And an archive that grows more often than a sub-shuffle takes would use up any number of retries.
