# 1740: An update drops only what its source could give again

Subsystem: Updates and edits

**The problem.** An update equalled a fresh run by design. On a rolling archive, or with a disk unmounted, it therefore removed years that nobody could compute again, and gave a mean from fewer steps.
It also dropped attributes that a user had set, and took an array that xarray had added out of the consolidated metadata. Twelve new tests showed these.

| Option | |
|---|---|
| Compare the labels of the old and the new result | Not built. It sees neither a year that lost a month, nor anything in a mean over all time. |
| Compare the manifests' counts of elements | Not built. A rolling archive keeps its count, and two plans cut their commits differently. |
| Refuse whatever the new plan no longer reads | Not built. "The last 400 days" could never be updated. |
| Keep the old periods beside the new | Not built. The result would no longer be a function of its source. `append_dim` does that. |
| **Record what was read, and look for it in the source** | Chosen. |

Every job records, for each variable, the source's steps between the first and the last that it reads. They are up to 128 spans with a count each, cut at gaps, so 45 regular years are one span.
Other dimensions record up to 128 labels, or else their length. The planner's subprocess compares, so nothing has been written at a refusal, and the coordinator parses no user's document.
A step may move to a variable of the same name in another source, as from ERA5T to ERA5, unless that one had it before: `a - b` needs it in both. Icechunk follows the same rule, since its readers see the newest snapshot.

**Attributes** need a three-way merge, or one that the source has changed would look like the user's. The base is a 32-bit hash of each attribute that the job wrote.

**Arrays of other programs** are refused, as those of our own edits are. Keeping them would need the label checks of [1581](1581-commits-of-other-programs.md) a second time.
An append by xarray lost nothing before, but failed only after the computing, and left the update unfinished. It is now refused at once.

**What remains.** The record is a hull, so a lost winter refuses an update of the summers. An attribute that is set while an update runs is not seen.
