# 178: 200,000 new seeds

Before the release we ran new seeds from 12,000,000 on nine VMs of eight cores. About half were usual scenarios, and the rest came from the seven other draws.
194,598 were counted, 21,600 of them after the last fix below. Fifteen failed. None gave a wrong answer.

## A job refused after two coordinators died (seed 12004961)

A lease records the sizes of the nodes, so that a successor knows what the cluster can run. But only a renewal wrote them. Two large coordinators died in turn before their first renewal,
and a small third one refused the job. Now a lease holds its holder's own size from the moment that it is taken.

## Another job's input fails a healthy one (seed 12511579)

On a cluster of one node, a job of low priority had an input that kills its reader. Each crash was also a crash of the coordinator, which is charged to the job at the head of the queue.
That job was healthy, and failed after a dozen. The guilty one was never charged, since it only waited for jobs of higher priority.

| Option | |
|---|---|
| Charge the waiting jobs too | Rejected. It breaks the promise that crashes do not count against a job that waits, and the healthy job is still charged. |
| **After two crashes under a job that runs on the coordinator, start no job behind it** | Chosen. The healthy job ends, and then the other's input is found and named. |

The cost is that later jobs wait until that job next commits, and only after two crashes in a row.

## The check was wrong (seed 12601835)

It read the nodes' reservations 0.83 s after an abandoned job had ended, before the next heartbeat. It now waits for that heartbeat. A second reader found it as strict as before.

## Twelve that still fail

No limit was raised for these.

| Seeds | Draw | What happens |
|---|---|---|
| 12802566, 12020360, 12611697 | climatologies | The time limit of [176](176-a-sweep-that-can-be-trusted.md) counts each intermediate file of an anomaly's join as a pass. Given more time, the job ends with the right answer. |
| 12815012, 12413520 | | That limit leaves out the inputs of a larger job that was abandoned. These end rightly too. |
| 12709567 | | The race of seed 12601835, when the job ends just before the first poll. |
| 12707616 | shared-source | A task that cannot be interrupted, on a slowed node, keeps its reservation for about 24 s after its job has ended. |
| 12407467 | gaps | A healthy node that shares its core is taken for a straggler. |
| 12114118, 12021927, 12713451 | precomputing, for the second | A clean exit during a change of coordinator is counted as a reader's crash. No input is blamed. We have not found the whole cause. |
| 12219159 | | In the cluster's first seconds, on a failing store, a small coordinator that has already been replaced refuses a job for its size. |
