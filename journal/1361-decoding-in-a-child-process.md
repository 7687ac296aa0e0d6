# 1361: A poison chunk is found by decoding in a child process

Subsystem: Lost nodes, stragglers and coordinators

**The problem.** A chunk that crashes a C decoder was found by statistics over dead nodes: a tracker in the leader, crash markers in CLUSTER, and trial reads in growing steps.
That took six to ten nodes, could take half an hour, and named the chunk among its neighbours (727, 753).

**The choice.** The batches of a lost reader are read again first, in a child process, one input at a time. If the child dies of SIGSEGV, SIGABRT, SIGBUS, SIGILL or SIGFPE, the job fails and names that input.
Any other end of the child is a transient error. Nobody knows what a lost leader was reading, so after two crashes of leaders or coordinators every batch goes to a child, until the next commit.

**What a child costs.** A maximum of 526 MB of zstd, on one node with two threads, in a development build on a busy machine, in three alternating runs:
1.43, 1.41 and 1.56 core-s a GB in the node, and 3.14, 3.10 and 3.23 in children.

| Option | Why not |
|---|---|
| Always decode in a child | It would end no node, at 2.2 times the processor time. |
| The whole job, after any crash | One spot instance that goes would halve the speed of a job whose limit is its cores. Suspecting only the lost reader's batches costs a few batches. |
| A pool of children with shared memory | Faster, but it keeps memory between rounds that no reservation covers. A child for one round uses that round's reservation: each side gives a buffer's pages back while the other has the contents. |
| The child only tries the chunk, and the node then decodes it | A chunk that corrupts memory need not crash both. |
| A `Source` wrapper | It would pass on a dozen methods to change one, and could not differ by batch. `SourceOpener::read_in_child` is also the simulation's seam. |

**What went wrong.**

- Suspects were first noted when the coordinator reported a node gone. But a leader hands out an unreachable member's batches sooner, and three of 32 seeds lost three to five nodes.
  They are now noted as soon as the member is excluded, and none of the 32 loses more than two.
- A read does not only fill its elements: the local cache takes what it leaves in the buffer of stored bytes. So the child sends that back too.

**Left.** The child's own few MB are not reserved. The leader's second look at a partly filled chunk still decodes in the node.

Supersedes 034, 075, 727 and 753, the crash markers of 045, and the short batches after failures of 054.
