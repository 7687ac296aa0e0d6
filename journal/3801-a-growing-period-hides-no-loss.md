# A growing period hides no loss

Subsystem: Updates and edits

## The problem

Comparing cells (journal 3800) is blind in two cases. A year that had 100 days and has 200 now can have lost 30 of the first, and its count still rises. And `resample(...).max() - 273.15` has no counts, so it shows only the loss of a whole period.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Refuse if a count rises by less than the new steps | Refuses every archive whose new steps have gaps. |
| Count valid values by day in the manifest | Counts travel in a block's fixed header, exactly once. A list would change the wire, checkpoints and cache entries, and results of 0.8.0 would still lack it. |
| One more number in that header: the valid values before the result's last date | No second read. But cached and precomputed sub-shuffles lack it, so a fallback is needed anyway. |
| First update with the old selection, then with the new | Exact in each cell. But sources cannot be cut at a date in general, and it makes two snapshots. |
| Compare the manifests' totals, and count a part again where they leave doubt | Needs nothing that 0.7.0 did not record. |

## The choice

The provenance gives the result's last date. That cuts each new sub-shuffle into earlier and later steps. Old and new sub-shuffles match by label and number of elements, and the rest of a stage matches by its total, since labels such as `2001..2002` change as a series grows. Nothing matches if the update reads other variables or places, or begins earlier.

With V valid values in all and L later elements, the earlier steps have between V - L and V. If the old count is at most V - L, nothing is read, which is the case for every archive without gaps. Otherwise a node reads the smaller of the two parts again, by the final check's own request, with its reserved memory and its change of node after a fault.

## Absent inputs in the manifest

An absent chunk lowers the count of valid values, unless its fill value is a number or a formula such as `t > 300` makes one. For such a pipeline the leader records the elements of its absent inputs, and the update compares those in the same way.

My first version took them from the versions that the leader has listed anyway. That was wrong twice: a formula's input has one hash for the versions of all its operands, and the chunks of a shard share one version. So the leader probes each input, but only in such a pipeline.

## What it still misses

Journal 3802 ends the last two.

- These are totals. Values that fill old gaps can hide as many lost ones in a period that has also grown, or in a result without counts.
- NaN that is stored, and that a formula turns into a number, is counted nowhere.
- A sub-shuffle that has grown cannot be counted again if its tiles overlap, as under a window, or if a user's function has several arguments.
