# 3961: Recording what a release leaves of each write

Subsystem: Tests, simulation and outside checks

## The problem

The commit protocol is about to be redesigned, and it guards data that cannot be replaced. Whatever 0.8.0 has left in a DEST must stay safe with the new code, also if 0.8.0 was killed.
The recorded results had finished runs and updates, and three killed ones in a bucket. They had no killed append, region write, overwrite or deletion, and nothing killed in a folder.

## Options

| Option | Verdict |
|---|---|
| Kill the writer at a named request, as the fault tests do | It needs a pattern for each write, format and store, and those patterns name the records that are about to go. A folder has no proxy to hold a request. |
| Have `strace` kill it at its nth system call | `strace` counts for each thread, and the engine's calls move between threads. |
| Stop and resume the writer in turn, and copy DEST while it stands | Not built. It must find every process of the writer on each turn. |
| **Delay each call that changes the store, and copy DEST whenever two reads in a row agree** | Chosen. Such a copy is a state that existed, so it is what a kill leaves. One run gives all states, and the script names no record. |

With a delay of 60 ms, a busy machine missed every half-installed state of an update in a folder. With 250 ms a write shows 15 to 190 states.

Four states of each write are kept, by what a reader sees: the last before anything is visible, one in the middle, the first with everything visible, and the end.
A write that becomes visible in one step, as most of Icechunk's do, has no middle. That gives 166 states of eight writes, in Zarr 2, Zarr 3 and Icechunk, in a folder and in a bucket.
A bucket's copy has the server's unfinished uploads and ETags. They take 530 kB.

## What is checked

Each state opens as the whole old result or the whole new one, or is refused. The same call then finishes it. It verifies, takes an update and an append, and is deleted without leftovers.
A killed state is also deleted without being finished. Values and counts are compared with the synthetic source's formula, through `gridshift.open` and through xarray or Icechunk.

**A wrong guess:** that an edited result takes an update. 0.8.0 refuses that, since the update would undo the edit. The test requires that refusal, and that the result stays whole.

**What it found at once.** An update from three to five hourly years took 65 s on a busy machine, where 0.8.0 took 1 s. The count of a grown period ([3801](3801-a-growing-period-hides-no-loss.md)) started a process for each of 8,760 chunks.
It now decodes in the node unless a user may have written the input, by the readers' own rule. A second reader found that my first version left intermediate files out of that rule.

## What it does not show

- The copies lie at another path, with other inode numbers and change times. So they are also results that were moved.
- A request of the killed writer that arrives late. The simulation has those.
- In one of about 220 recordings, a first run of 0.8.0 into a bucket ended with a status other than 0 and no message, under `strace`. The status was not printed then, and it did not happen again.
