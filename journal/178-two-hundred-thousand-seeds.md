# 178: 200,000 new seeds, and their fifteen failures

Subsystem: Tests, simulation and outside checks

Kind: measurement

Before the release we ran new seeds from 12,000,000 on nine VMs of eight cores. About half were usual scenarios, and the rest came from the seven other draws.
194,598 were counted. Fifteen failed. None gave a wrong answer.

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

## A clean exit counted as a crash (seeds 12114118, 12713451, and 12021927 with precomputing)

**Wrong guess:** that a leaving node's notice was lost. A log of the members that had gone showed that they were alive.
A new coordinator ends its recovery window once as many nodes have reported as its predecessor had. In a rolling restart, a node that had just joined made up that number.
A healthy member of a gang was then dropped, with its shards, and its leader counted a crash.

| Option | |
|---|---|
| Count only nodes that followed an earlier coordinator | Not built. One that joined after the last renewal would still stand in. |
| **Also wait for each node that an adopted gang names, except the predecessor** | Chosen. The window's deadline of two seconds stays, and the loss of the coordinator alone takes no longer. |

Only a leader knows its gang. So if the lost coordinator was the leader too, the count still decides alone. Two losses in quick succession now more often wait for the whole window.

## A refusal by a coordinator that had been replaced (seed 12219159, with formulas)

The store failed so often that a small coordinator did not know that the large nodes followed a newer one. It now confirms its lease before it refuses a job for its size.
A second reader found that our first version passed the store's error on to the client. It now tries again.

That was half of the cause. After another change had shifted its timing, the seed failed again: the coordinator was still the first, but the large nodes had not yet managed to read its lease.
The first coordinator waits only a second for nodes, so that a refusal is quick. If its own requests to the store have failed, it now waits as long as a successor does.

## The check was wrong (seeds 12601835, and 12709567 with shared stores)

It read the nodes' reservations less than a second after an abandoned job had ended, before the next heartbeat. It now reads them at least a peer timeout after the last job's end. A second reader found it as strict otherwise.

## Nine that are not fixed

After these fixes and those of [179](179-the-promises-on-sixteen-machines.md) we ran more seeds, among them 66,800 on d3ae52f6. Two more failed. No limit was raised for any.

| Seeds | Draw | What happens |
|---|---|---|
| 12802566, 12020360, 12611697, 13102346 | climatologies | The time limit of [176](176-a-sweep-that-can-be-trusted.md) counts each intermediate file of an anomaly's join as a pass. Given more time, the job ends with the right answer. |
| 12815012, 12413520 | usual | That limit leaves out the inputs of a larger job that was abandoned. These end rightly too. |
| 14502760 | usual | A second job stages the files of a first that failed, which that limit does not count as progress. It ends rightly. |
| 12707616 | shared-source | A task that cannot be interrupted, on a slowed node, kept its reservation for about 24 s after its job had ended. Other changes have since drawn this seed anew, so it passes, but the cause is there. |
| 12407467 | gaps | A node whose only core also serves another job is taken for a straggler, and its shards are moved ([080](080-one-straggler-rule.md)). |
