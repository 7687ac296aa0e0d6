# 176: The simulation's time limit, and two races

Subsystem: Tests, simulation and outside checks

Status: partly superseded by [801](801-a-limit-on-time-without-progress.md)

[113](113-new-seeds.md) left three things open: a time limit that one healthy seed in 250 passed, a race that was only narrowed, and seed 1150932.

## The time limit

The limit was five minutes after the last fault, plus an estimate of one pass if batches were tiny. The 44 slow seeds took up to four simulated hours.

| Option | Result |
|---|---|
| A larger multiple | Not tried. It would hide a slow recovery in every seed. |
| Start the same limit again whenever a new result file is staged | 6 of the first 30 still failed. Five had batches of 100 inputs or more, and one pass of the sixth took longer than the estimate. |
| **Count only the time without useful work** | Chosen. All of those six end. |

Our wrong guess was that only tiny batches matter. A small frame or a tile of few cells multiplies the tasks too, and no simple estimate covers them all.

With the usual settings, and for every seed that the tests run, the limit is as it was. A second reader found that the new one had loosened those too. For other seeds with random settings, a second counts against those five minutes unless

- a result file was staged that had not been staged since the last fault, or
- input or an intermediate file was read, and there have been at most eight passes since the last new file, or
- a node was computing, at most two minutes after one of those.

A result has only so many files, so every livelock reaches the limit too. A deadlock now reaches it after five minutes, where tiny batches had added up to hours.
What the new limit lets pass is a job that works all the time and takes longer than it should, with at most eight passes for each file. Fixed settings still catch that.

## Nodes that were drawn too small

A scenario's nodes are drawn just large enough by the engine's estimate. That estimate opens the synthetic source, and leaves out the fetches of the simulated store.
A few new seeds with formulas and compressed input were so rightly refused. Such a node now gets 200 KiB more, and only if it would not fit without.
It would be better for the estimate to open the simulated source.

## A former coordinator that fences off a newer job

A coordinator confirmed its lease, and then took the first free generation in DEST. If it was paused in between, that could be a generation after its successor's job.
It did not confirm at all if it had made the claim itself.

Now it confirms before each try at a generation above 0, after it has seen the one before. Each try is a put-if-absent of that one key. A newer job either gets the key first,
and then the coordinator confirms again and ends, or gets a later one and fences off the old job. No clock is involved, and no record changed.

The scenario needs a user who gives up a submission, since a repeated one keeps its generation. The old coordinator's claim must also overtake its own stepping down.
Our first 40 runs never showed that, since they paused at the wrong step. At the right one, one run in seven failed without the fix. The test has 100, and a planted bug shows that they fail.

## Seed 1150932

We had guessed that the large nodes were unreachable, and that the checker should excuse the refusal. But one large node was healthy throughout.
The first coordinator was paused before its lease recorded any sizes. Its successor was small, and refused the job a second after its election, before that node had found it.
A successor now waits twice the peer timeout before it refuses a job for its size. Waiting a second after each such submission was not enough.
