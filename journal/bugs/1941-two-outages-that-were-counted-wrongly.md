# 1941: An outage of two seconds failed a job, and a lasting one failed it late

Subsystem: Slow, silent and unreachable stores

Both were found by new seeds of the simulation, and both are pinned.

## An outage of 1.9 s failed a job (318, with splits)

**Cause.** A leader that gives up wastes at least 9 s of its job's 110, so that a denial is not retried for two minutes. A dozen sub-shuffles gave up on the source within 0.1 s, and were charged as a dozen tries.
One sub-shuffle could have done the same, since nothing made its next leader wait.

| Option | |
|---|---|
| Charge a store's failure only its real time, and back off | Not built. A folder that is gone would then be tried for 110 s, where it takes 11. |
| Charge sub-shuffles that fail together once | Alone it leaves the quick succession of leaders. |
| **That, and a leader that gives up on a store takes at least a second** | Chosen. Such a failure now wastes at most nine times the time that has really passed, so no outage under 10 s fails a job. Denials are as quick as before. |

## A job ended after 194 s (71101610, with a lasting fault)

**Cause.** DEST went when one shard was left. Four owners in turn tried to stage it for 17 s each, and then the leader gave up. That first setback was free, since the job had been further before it than before any other.

**Fix.** None of its own. Under [1940](../1940-a-gain-is-measured-against-the-last-minute.md) each setback counts the time since the last gain, and the job ends after 160 s.
