# 034: Finding an input chunk that crashes its readers

Subsystem: Lost nodes, stragglers and coordinators

Status: partly superseded by [075](075-blame-and-patience.md) and [1361](1361-decoding-in-a-child-process.md)

## The problem

A job gave up after six deaths under one leader, or twelve of leaders and coordinators. After each death the lost shards
were read again from the start, so each took as long as reading up to the deadly chunk. On small, slow clusters that added up
to six minutes ([012](012-simulation.md)), and the error could not say where to look, since all who knew had died.

## Options

| | |
|---|---|
| Bear fewer losses, or only for so long | A count cannot tell this from bad luck, so it fails more innocent jobs. Not built. |
| Read again first what a vanished member had | Costs nothing, but helps only while the leader lives. **Kept.** |
| Put the batches in flight in the job's record | The record holds the plan, and would be written several times a second. A read can kill before it is. Not built. |
| A reader notes its inputs in CLUSTER before it reads them, and removes the note afterwards | Two requests for each batch, so only after two losses in a row. **Kept**, as `trails`. |

A trail names inputs, not batches, since each attempt cuts its own. A new leader counts the trails through each input, reads the
worst first, and fails the job at six. Trails are not in DEST, where nothing of a slot may be deleted while it is open.

## Measured (e86cd72, before it was rebased)

Simulated seconds from the first death to the job's failure, and the deaths:

| seed | before | after |
|---|---|---|
| 208372 | 132; 16 | 38; 7 |
| 213190 | 360; 22 | 89; 9 |
| 216233 | 213; 12 | 88; 7 |

Each now names the batch. The old limits remain, for deaths that no read explains.

**Later.** In 20 of 96 simulated runs of the main job, the batch named had only travelled with the deadly one: suspects are read first,
so they meet at one reader and tie. The error now accuses all that tie, and the leader's log lists their chunks. The deadly one was then
among them in all 96, and in 1,199 of 1,200 runs on one to six nodes. A read that is cancelled with its attempt still leaves its
trail, which counts as a death until the job has ended and the trails are swept.
