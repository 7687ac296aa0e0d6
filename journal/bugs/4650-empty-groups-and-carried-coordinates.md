# 4650: Empty groups of lazy keys, and carried coordinates that meet others

Subsystem: Plans and the planner

About 400 expressions of `dot`, weighted regions, filters, keys as data and carried coordinates (journals 4460, 4480 and 4481) were compared with xarray in memory: values, types, dimensions and coordinates.
They ran once as they are, and once with every key and coordinate taken for a large one. None of these faults was in a release.

## An empty bin's sum was 0

Journal 4480 followed xarray with Dask, since telling an empty group from one whose values are all NaN seemed to need a second count. So an empty bin had a sum of 0, and a composite over land had a count of NaN.
The answer depended on whether the key was lazy, differed from 0.8.0, and gave a plausible number for nothing.

| Option | |
|---|---|
| Keep it | xarray's two paths disagree, and the one in memory is the reference everywhere else. |
| Count the key too, and mask | It reads the key twice. Not built. |
| **Sum a missing element as 0, with `min_count=1`** | One pass. Only a group without elements has no term. A count is the same sum of flags. |

The cost is that such a sum stores no `NAME_count`, which would count the missing elements too. `agg` cannot use the trick for one of its functions, and so refuses a `sum` beside others if a group may be empty.

## What else was found

| Fault | Cause and fix |
|---|---|
| `a + b` kept one of two coordinates that contradict each other. | The planner sees only the one that is not carried. Python now compares them, which takes a description of the operand that does not carry it. Weights and grouped arithmetic do the same. |
| A Dataset stored one coordinate for two variables that disagree about it. | It is refused. |
| `a + b` dropped a lazy coordinate that was assigned to each. | Its identity was that of the assignment. It is now the digest of its plan. |
| Two carried coordinates were compared without their dimensions. | They are broadcast first, as in xarray. |
| A variable that was taken out of a Dataset lacked the others' carried coordinates. | They are shared as planned ones are. |
| No append took a carried coordinate that lacks the appended dimension. | The check before the job compared values that the job had yet to write. The check after it remains. |
| `set_index` refused large levels. | The planner makes the index, so they are sent after all. |
| In an empty bin of a lazy key, a variable without the key's dimensions had a value. | It is masked by a count of the key. |
| `cumsum()` of a histogram raised a `TypeError`. | Intervals were sent with xarray's method. |
| `any`, `all` and `count` by a lazy key were floats. | If the labels were found in the key, no group is empty, and they have xarray's types. |

## Left open

A median lists its groups' elements in the plan. With 30 scattered groups, 500,000 cells fit and a million do not; one random program failed at 469,000. The manual had promised 4 million, which compact regions may reach.

## What held

- Twelve requests on 13 million elements had the same bytes in memory and on two nodes of 400 MiB, from maps and from series, and no node passed its memory. The anomalies from a raster's groups, read from series, were refused there: they asked for 702 MiB.
- A matrix product and a histogram of variances for each cell were unchanged by killing a node.
- The vectorised loads and stores (journal 4461) gave xarray's values in 1,368 comparisons on a release build, over all types of numbers, both byte orders, masks, packing and odd lengths.
