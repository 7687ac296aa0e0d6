# 3570: New seeds of the simulation before 0.8.0

Subsystem: Tests, simulation and outside checks

Kind: measurement

Each seed was run once, with the usual draw. The engine changed between the rows, and none is the released commit.

| Engine | From seed | Seeds | Failed |
|---|---|---|---|
| 8bf96ed6, with [3560](bugs/3560-a-kept-pass-outlived-its-group.md) and [3561](bugs/3561-a-group-was-killed-after-its-leader-was-reaped.md) | 200041300 | 12,250 | 1, which is [fixed](bugs/3566-a-damaged-frame-was-acknowledged.md) |
| f9e36076, with [3565](bugs/3565-a-marker-was-called-corrupt.md) and that fix | 200053550 | 12,000 | 0 |
| 6dd0e68a | 200065550 | 2,500 | 0 |

The one failure cost a second read of a shard, and gave no wrong answer.
