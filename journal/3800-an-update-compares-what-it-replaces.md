# An update compares what it replaces

Subsystem: Updates and edits

## The problem

0.8.0 guarded an update by describing its *source*: which labels it had, and which chunks were absent. Four reproducers lost data all the same.

- A rolling archive kept its labels and had NaN over a year. No chunk was absent, so the year's percentiles became NaN, under the defaults.
- A chunk arrived after a filled run was planned, and was pruned later. The record said that it had always been absent. A second survey at the job's end was meant to correct the record. Its error was dropped in an outage, and a job that failed never reached it.
- A source got smaller chunks, lost one tile and gained another. A rule about shares of valid values let that pass.

Each fix so far had added one more description of the source. None looked at the values that were about to be replaced.

## The choice

The final check compares the staged update with the result, cell by cell and by label, before the verdict is recorded. Only a passed verdict lets anybody install a revision, so detached jobs, later coordinators and clients that finish an update need no code of their own.

- **Where.** In the planner's sandbox, since it decodes a user's bytes. That also reserves its memory. It works in rounds (20 s, or 2 s with a token), because a subprocess has a deadline.
- **What is read.** Only files of sub-shuffles that the two revisions do not share, and of those only the ones whose checksums differ. The new block is read first. If it is no count and has no missing value, the old one is not read. A shard is read in blocks of about 128 Ki elements.
- **Repositories** are compared with the main branch, and not with the last revision: the branch may have been reset.
- **Which cells are the same.** The index decides, then an auxiliary coordinate that is unique, then the position. A cell that the update lacks is dropped by the request, and planning has already refused a source that lost labels. January has the label of its year, so a period whose bounds have become shorter is another cell.
- **A refusal keeps the staged files.** The update with `--allow-loss` keeps their manifests and reads 0 bytes. An empty record, `N.refused`, keeps `verify` and `gridshift.open` from calling the result unfinished. Without it a refusal would have made a sound result unreadable.
- **An update that kept every manifest used to skip the final check.** It must not skip the comparison, or repeating a refused update would install it.
- An old chunk that cannot be decoded holds nothing, so an update still repairs it.

## What was not chosen

These were thought through, and not built.

| Option | Why not |
|---|---|
| Compare at the owners, as each tile is finished | It would scale with the cluster. But cached, derived and kept sub-shuffles never pass an owner, and a refusal there would leave nothing to keep for the rerun. |
| Compare only the manifests' counts | A gain in one cell hides a loss in another, and the message could name no cell. It stays as a second check (journal 3801). |
| Skip the comparison if the request has changed | The request's hash changes with every append, so nothing tells the two apart. A request that is narrowed within a period now needs the argument. |

## What stays of the survey

The survey at planning stays, for it refuses before anything is computed, and it alone sees chunks that the new request no longer reads. The second survey, the correction of the record and the rules about shares are gone.

I first meant to leave every case without an exact record to the counts. An existing test showed the flaw: a gap that moves within a year leaves each count as it was. So there are three cases:

| Absent chunks without a record (0.7.0, or smaller chunks) | Decision |
|---|---|
| The same tiles at every step, as over land | The comparison is exact: had they held values, those would become missing. |
| At some steps | The update goes on only if no value changes. |
| They would count as valid (a fill value of 0, a comparison) | Refused at planning. |

## Cost

The comparison runs in one process at the coordinator. Its time grows with the changed part of the result, which is small for reductions and as large as the input for a rechunk.
