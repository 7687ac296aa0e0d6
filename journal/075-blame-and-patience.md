# 075: Trial reads before a chunk is blamed for crashes, and waiting for a slow cache

Subsystem: Lost nodes, stragglers and coordinators

Status: superseded by [1361](1361-decoding-in-a-child-process.md)

## Crashes blamed healthy chunks

The only large worker of a long mean was killed every 1.5 s, for no reason that had to do with its input. Within 13 kills the job failed, and sent its
user to check 24,656 healthy chunks. The leader counted crashes for each batch, and took six for proof ([034](034-deadly-inputs.md)). A mean's batch can take
minutes. A batch that was lost is also read again first, so the next crash finds it in flight again: the rule collected its own evidence.

| Option | |
|---|---|
| Allow more crashes | Only moves the limit, and delays a true verdict. Not built. |
| Count crashes for each round, from the readers' reports | A report comes too late for a crash. A node that dies on a timer reaches about the same round each time. Not built. |
| A crash marker for every round | Two requests for each few milliseconds of work. Not built. |
| **Trial reads** | Chosen. |

A poison input crashes *every* reader. So one reader that survives an input clears it for good, and a crash is evidence only if it follows
at once. After two crashes a batch is a suspect. Its next reader first decodes its inputs in steps of about a quarter of a second, each under a marker, and
records each step that passes. The step that a crash fell into is tried first by the next reader, in sixteenths, while that node reads nothing else of the sub-shuffle. Four crashes in one
input's trials name it, which makes six in all, as before. For bad luck to do that, three crashes in a row must each fall into a sixteenth of the step before, or on the same single chunk.

Our first version let ordinary batches run beside those steps. The new regression test, which kills each node at its fourth read, then named a healthy chunk. We guessed that a step
was queueing for the only core with its marker written, and let those steps run alone. The test still failed. It passed once they also ran *first*: a node that does the same
things in every life, and dies on a timer, otherwise reaches the same step each time.

Trying whole batches was also too slow. One of the slow clusters of journal 034 took 186 s to name its poison chunk, against a limit of 180. Each new attempt cuts other
batches, so only the few inputs that two markers share are tried.

The error now names a chunk or two, where it named whole batches. The price is one more read of a batch that has seen two crashes.

A trial only decodes. If the reduction itself crashes nodes, as it would under a container's memory limit that is too low, every input passes. So
24 crashes with one batch, and no success in between, still fail the job. That error blames no input.

## One slow read discarded a cached year

Found by reading, and then reproduced in the simulation. A read of the result cache turned a timeout of 3 s, or any I/O error, into "absent". The leader reported a
bad entry, and the coordinator dropped it. With the store stalled for 10 s, a repeat of a job read all 300 input chunks again. At full size that is 8.9 TB, just
when the store is slow.

Now only the store's own "not found", a permanent error or a wrong checksum condemns an entry. Any other failure is retried for 20 s, with doubling timeouts. The leader then
reports the result as *unavailable*, which costs the job no retry, and the copy is started again. With stalls of 10 s and 45 s no input is read.

Retrying for ever would be wrong too: a bad block under one cached file would hold its jobs for good, although they can be computed. So a result that has been
reported unavailable for a minute is given up.
