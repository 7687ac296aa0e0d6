# 1800: Nodes report the stores that they are cut off from

Subsystem: Lost nodes, stragglers and coordinators

Supersedes [755](bugs/755-silent-nodes-found-by-each-job.md), and [1362](1362-nodes-do-not-yet-report-their-stores.md) but for its last paragraph.

**The problem.** Each job waited 35 to 65 s to find the same silent nodes, and jobs did so one after another. Seeds 31101983 and 71102312 with a lasting fault
had jobs that ended after 198 and 261 s, where three minutes are promised. The second was the only failure among the first 3,200 new seeds.

**The choice.** The coordinator already asks other nodes for the object that a node has waited for. It now tells those that had no answer, while another had one, to go on asking.
Such a node names the store in its heartbeats until it gets an answer within 10 s, and every job whose source lies there avoids it. A job that already runs on it waits 20 s, not 65.
All jobs of seed 31101983 now end by second 96.

| Option, weighed and not built | Why not |
|---|---|
| A node decides by itself | One chunk on tape hangs on every node that reads it, and would take them all away. |
| The coordinator keeps the list | It needs no message, but a chunk that kills the coordinator would erase it. |
| Report denials too | A node may be denied one folder of a bucket and not another. A job learns of a denial at once anyway. |
| Every node probes the stores of all open jobs | A steady load from 600 nodes, for one saved wait. It cannot find a node that falls silent as it gets the work. |

**What it does not retire.** The hope was to drop the three patiences, the refund and each job's own list. All stay.
The list still covers DEST, further sources, denials, and a node that passes probes while its reads hang.
Without the refund, twelve nodes that fall silent in turn fail a job that the thirteenth could do. With it, a job whose nodes *all* do so takes over three minutes to fail.
Both would hold for twelve nodes if each were given up after 9 s, but that is an ordinary wait at a busy store, and twenty nodes would break it again. So that known issue remains.

**The cost.** An object that hangs on most nodes and answers on one keeps all jobs on its store off those nodes. So a report lasts ten minutes at most, and a job that fits no other node ignores it.
