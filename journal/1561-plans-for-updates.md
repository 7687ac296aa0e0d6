# 1561: Plans that an append barely changes, and stored partial sums

Subsystem: Plans and the planner

Status: partly superseded by [1923](1923-climatologies-keep-spans-of-years.md)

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

## Measured

`python -m bench.speed.updates`: 45 hourly years of 24 x 24, a day to a chunk, so a year is 20 MB. One day is appended, and a month of the year before is corrected. Each entry is the time, the input read and the sub-shuffles computed.
It is one run of a development build on four cores of a busy machine. All values equalled the plain run's.

| | First update | Nothing changed | Update | Plain run |
|---|---|---|---|---|
| daily mean | 3.76 s, 911 MB, 49 of 49 | 0.59 s, 0 MB, 0 of 49 | 0.66 s, 11 MB, 1 of 49 | 1.93 s, 911 MB, 49 of 49 |
| monthly mean | 2.83 s, 911 MB, 46 of 46 | 0.63 s, 0 MB, 0 of 46 | 0.63 s, 23 MB, 2 of 46 | 2.03 s, 911 MB, 46 of 46 |
| station | 1.31 s, 911 MB, 46 of 46 | 0.53 s, 0 MB, 0 of 46 | 0.57 s, 23 MB, 2 of 46 | 0.63 s, 911 MB, 2 of 2 |
| yearly p90 | 3.13 s, 911 MB, 46 of 46 | 0.50 s, 0 MB, 0 of 46 | 0.72 s, 23 MB, 2 of 46 | 3.03 s, 911 MB, 46 of 46 |
| hot days | 1.67 s, 911 MB, 46 of 46 | 0.61 s, 0 MB, 0 of 46 | 2.08 s, 911 MB, 46 of 46 | 1.61 s, 911 MB, 46 of 46 |
| fixed base | 4.91 s, 1517 MB, 47 of 47 | 0.77 s, 0 MB, 0 of 47 | 1.25 s, 23 MB, 2 of 47 | 3.63 s, 1517 MB, 24 of 24 |
| mean | 1.69 s, 913 MB, 47 of 47 | 0.61 s, 0 MB, 0 of 47 | 0.84 s, 24 MB, 3 of 47 | 0.97 s, 911 MB, 1 of 1 |
| monthly climatology | 2.71 s, 929 MB, 47 of 47 | 1.12 s, 0 MB, 0 of 47 | 1.59 s, 40 MB, 3 of 47 | 1.30 s, 911 MB, 12 of 12 |
| daily climatology | 2.21 s, 911 MB, 23 of 23 | 0.77 s, 0 MB, 0 of 23 | 2.27 s, 911 MB, 23 of 23 | 1.53 s, 911 MB, 23 of 23 |

**Hot days were a miss that only this table showed.** A fold's periods, like the indices of a selection with gaps, spanned the whole stage in every task, and so in every recipe. The recipe now has only its own part of them,
and a test holds those requests to two years. A climatology by day of the year is still computed again.

With nothing changed, a yearly p90 of 400,000 chunks took 2.9, 3.4 and 3.1 s, and read none. The source was a mock of S3 that takes 30 ms for a listing, and got 844 of those and 4,094 HEAD requests. DEST was a folder.

## A source that changes under a job

A sub-shuffle whose input is replaced while it runs starts again, up to three times. That replaced the retry for what looked like an append. It does not if a chunk is gone: with `fill`, a source that is being deleted would have given NaN.
An update whose committed part goes stale is run again by its client.

**The comparison of partly filled chunks (720, 933) stays.** A plain job may not change a published chunk, so without it an append would fail any job whose last year had committed.
And an archive that grows more often than a sub-shuffle takes would use up any number of retries.
