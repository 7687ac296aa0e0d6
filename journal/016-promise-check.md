# 016: Checking the promises from outside, from a record of what clients saw

Subsystem: Tests, simulation and outside checks

## The problem

The simulation runs the engine's code in a world that its authors imagined. It cannot see the kernel's
count of memory, a real S3 server, or a promise that the documents make and the code never meant. So
this check was written from the requirements, `docs/` and `--help`, without reading the engine. All that it
knows beyond them is where manifests and staged files lie in DEST, which it learnt by looking.

## The choices

- **Record first, judge afterwards.** Clients, reader and samplers only write down what they saw, so
  the same parts run on many machines, and a record can be doctored. Each of 27 checks has a forgery
  that it must catch (33 in all), and a check that found no case to examine fails.
- **The right answer** is a lone node's undisturbed result, six cells of which are checked against NumPy.
  The stored source holds only the selected days, so reading beyond the slice fails the job.
- **Packets are dropped by a router** between network namespaces (`ip rule ... blackhole`), so the sender
  hears nothing, and nothing but iproute2 is needed.
- **A fault that must land at a moment waits for it.** A file lease stops a reader in the second year;
  a proxy stops a node's request to stage, to write a manifest or to publish.
- **Three jobs in four pass the cache by.** The clients repeat six requests, and would soon only copy.

## What it found

| At | Found | Since |
|---|---|---|
| 8029ac9 | With four clients and DEST on S3, a node of `--memory 96MiB` peaked at 125.5 MiB; idle is 20. | 9a4ba0f; the same seed then peaked at 88.7 MiB. |
| 1dde2c7 | A node with a link ten times slower kept it full all through a job of 48 s, and received more than a healthy one. | 9a4ba0f; the test then took 14 s. |
| 6f915e1 | A DEST emptied of files but not of folders was accepted, failed at publishing, and said "Nothing is committed" beside a manifest and 12 chunks. | 8c190e5 |
| 0850511 | S3 refuses a node whose clock is over 15 minutes off, and that node then fails every job that it writes for. | Open; `docs/guarantees.md` says so. |
| 0850511 | `wall_s` is off by the clocks' difference if a job outlives its coordinator. | Open. |

No run has shown a wrong, partial, changed or lost chunk.

Four first failures were the tests' own, and their checks were rewritten: a message was expected in
other words; a resumed job that joins the one still recorded reports nothing as reused, so the source's
files are watched instead; the deadly input killed the only node before the job was acknowledged; and
the kernel woke the stopped S3 server.

## On one machine

    PYTHONPATH=tests .venv/bin/python -m promises.local HOME --seed 3 --rounds 3    # or with --s3
    PYTHONPATH=tests .venv/bin/python -m promises.checker HOME/record

Six to nine nodes, four clients, 13 faults a round. At e7c38a0, on a machine so busy that its load
average was over 100, seed 3 on files (330 jobs, 49 GB read) and seed 4 on S3 (166 jobs, 24 GB) kept
every promise through 39 faults each.

## On 16 one-core VMs

At 0850511. A seventeenth machine, of four cores, had versitygw (CLUSTER and DEST), six clients and
the reader. Traffic went through tunnels, and the machines' speeds differ, so times are rough.

    gridshift node s3://store/cluster --threads=1 --memory=128MiB --scratch-budget=64MiB \
        --scratch=DISK --listen=0.0.0.0:7000 --advertise=HOST                  # each of the 16
    python -m promises.sampler s3://store/cluster RECORD                       # beside it
    python -m promises.driver s3://store/cluster s3://store/results RECORD --clients 6 --scale 2
    python -m promises.checker RECORD...                                       # all, gathered

The six clients left the nodes partly idle, so a median of 5.4 GB (`synth://?years=2001..2012&grid=80x160`,
tiles of 20 x 20) ran beside them again and again. Jobs were under way at every fault. Throughout, four
clocks were 10 minutes ahead and four 10 minutes behind. "Five" are always the same five machines.

| At, s | Fault | For, s | No answer to `status`, s |
|---|---|---|---|
| 14 | The coordinator paused | 14 | 6.8 |
| 33 | Five cut from the other eleven, but not from the store | 15 | |
| 53 | Five lose power | 8 | |
| 68, 112 | Five cannot be heard by the eleven; then cannot hear them | 15 each | |
| 88 | Between them 5% loss, 5% reordering, 2% duplicates, 20 ms | 20 | |
| 134 | The coordinator killed | 10 | 1.5 |
| 150 | Five paused, the coordinator among them | 12 | 10.2 |
| 167 | One cut from everything | 12 | |
| 184 | All 16 lose power | 6 | 9.3 |
| 208 | SIGTERM to five, the coordinator among them | 6 | 0.5 |
| 222 | The store, with the clients, cut off | 20 | 23.6 |
| 266 | Two machines destroyed, one the coordinator's | | 6.9 |

All 17 checks held. Of 303 recorded jobs 218 committed, 85 were cancelled on purpose, and none failed;
they read 68 GB. The reader's 842 recorded looks hold 45,176 sightings of chunks. The 43 node processes
peaked at 126.4 MiB resident and 20.5 MiB of scratch. All 16 long medians committed with the same bytes,
and read 1.02 times their plans. The last column is the time between two answers to a poll, which can
add a second or more, so the 10.2 s neither shows nor refutes the promised 10 s.

**Power.** On the 14 machines left, two nodes had CLUSTER and DEST on the local disk, and ran job after job:

    python -m promises.power before DISK RECORD     # then the power is cut
    python -m promises.power after DISK RECORD

Four machines lost power some seconds after their last job, and ten while working. Of 160 acknowledged
jobs six were struck midway. Every chunk reported committed was there before any node restarted, none
was partial, and every job then finished with the right bytes. All 160 files written beside them
without a sync were lost, so the cut was real.

## Reuse, tokens and forty users

A second reader of the documents, who had not read the engine either, added promises 12 and 13.

- **Every client is a user with a token.** A stranger tries to cancel, see, overwrite and read their jobs;
  a revoked token and a withdrawn grant are tried again and again, so across takeovers.
- **The cache is harmed while it is in use:** every 5 to 15 s, by turns, bits are flipped or it is deleted.
- **An input is revised** once its answer is known to be in the cache: one chunk, to the same size.
- **A job is cancelled** once another user's is seen to wait for it.
- **`--crowd`** plays forty users. Three in four wait for the next burst, and half of the stories ask for
  one of six pairs of years, the nth with weight 1/n.

| At | Found | Since |
|---|---|---|
| 21ed671 | An owner that is paused just before staging, and wakes after its job has ended, leaves its staged files in DEST for good. No chunk is wrong. | 63ee76a |
| 2e3432d | The same of a paused leader, and its empty `intent` file. | c602699 |
| c602699 | **Promise 7 is broken:** a coordinator of `--memory 96MiB`, with over 30 jobs open, peaked at 129.6 MiB. Idle is 20, and the check allows 124.6. Two earlier runs had come to 119.7 and 122.4. | At 47ae050 the same seed peaked at 74.1 MiB. |

One failure was the check's own. With all nodes down, `status CLUSTER JOB` showed the stranger another's
paths. It had read them in `CLUSTER/ended` with the check's rights, which are the operator's; from a second
account it could not. The stranger now asks through a copy of only those files that users may read.

At c602699, with `promises.local HOME --crowd --seed N`: six to eight nodes, forty users, and a machine so
busy that its load average was between 20 and 105. No job failed, and no chunk was wrong.

| Seed | Store | Faults | Committed | Cancelled on purpose | Most jobs open | GB read | Results with reuse | Peak memory, MiB | Checks held |
|---|---|---|---|---|---|---|---|---|---|
| 1 | files | 13 | 246 | 47 | 42 | 23.2 | 141 | 107.6 | 22 |
| 3 | files | 13 | 136 | 27 | 44 | 13.0 | 65 | 107.4 | 22 |
| 2 | S3 | 26 | 235 | 41 | 40 | 21.9 | 127 | 114.2 | 22 |
| 4 | S3 | 13 | 204 | 30 | 39 | 20.0 | 108 | **129.6** | 21: not memory |

`status` went unanswered for at most 7.6 s at a takeover, or 10.7 s when all nodes had been killed for 6.4 s.

Promises of the documents that this check leaves to other tests:

| Promise | Tests |
|---|---|
| Links are not followed; view keys; no secret in logs or metrics; permissions in CLUSTER | `test_security.py` |
| Limits on a user's jobs and on planning | `test_abuse.py` |
| Short jobs first; places in the queue; the cache's size; endings and logs kept short | `test_sharing.py` |
| The page, its maps, and the metrics | `test_page.py` |
| Answers, layouts, exit statuses and JSON fields | `test_random_requests.py`, `test_result_layout.py`, `test_docs.py` |
| Nodes on Dask and Slurm; a local run leaves nothing | `test_dask.py`, `test_slurm.py`, `test_command_line.py` |

## The final code on 16 one-core VMs

At c602699, with forty users and S3, for 369 s: clocks ten minutes apart, the coordinator paused and killed, partitions both ways and
one way, packet loss, five machines without power, five paused, all nodes killed at once, and the store cut off for 20 s. No machine was
destroyed this time. All 22 checks held. 505 jobs committed, 85 were cancelled on purpose, and none failed. At the five takeovers
`status` went unanswered for 7.2, 1.6, 7.2, 9.2 and 24.0 s; we take the last for the one in which the store was cut off. The largest
node peaked at 147.8 MiB on a budget of 128, which is within what an idle node adds.

## Forty users again

A third reader of the documents, who had not read the engine either, added five checks, and left the
stories and the faults as they were. No status counts more than has a manifest; no job is reported cancelled
with every manifest there; a job keeps its places and its number of sub-shuffles through takeovers;
exit statuses fit endings; and no planning process is left at the end.

With `promises.local HOME --crowd --seed N`, nodes of `--memory 96MiB`, and a load average between 60
and 220. Each run met 13 faults. Seeds were run again only when the engine had changed. No job failed.

| At | Seed | Store | Committed | Cancelled on purpose | Most jobs open | GB read | Peak memory, MiB | Longest takeover, s | Checks held |
|---|---|---|---|---|---|---|---|---|---|
| 47ae050 | 4 | S3 | 133 | 22 | 41 | 14.8 | 74.1 | 8.5 | 27 |
| 47ae050 | 33 | S3 | 140 | 21 | 40 | 13.0 | 79.4 | 10.0 | 27 |
| 47ae050 | 34 | S3 | 125 | 24 | 31 | 10.4 | 80.0 | 6.3 | 27 |
| 47ae050 | 31 | files | 175 | 40 | 43 | 21.0 | 82.6 | 6.6 | 27 |
| 47ae050 | 32 | files | 207 | 25 | 43 | 17.2 | 77.5 | 9.7 | 27 |
| 02bc2f5 | 4 | S3 | 138 | 23 | 41 | 14.9 | 80.9 | 8.4 | 27 |
| 02bc2f5 | 33 | S3 | 236 | 32 | 44 | 27.6 | 80.7 | 9.9 | 27 |
| 02bc2f5 | 31 | files | 162 | 32 | 44 | 22.7 | 76.7 | 6.4 | 27 |
| 02bc2f5 | 32 | files | 193 | 27 | 41 | 16.7 | 78.5 | 9.5 | 27 |
| 2a284b7 | 4 | S3 | 148 | 26 | 24 | 16.9 | 87.3 | 7.2 | 27 |
| 2a284b7 | 34 | S3 | 105 | 21 | 38 | 10.4 | 75.7 | 7.0 | 27 |
| 2a284b7 | 31 | files | 165 | 37 | 39 | 21.0 | 76.9 | 6.5 | 27 |

- Seed 4 had broken the memory promise. Twice it had as many jobs open as then, but on a busier machine it got through fewer.
- In the takeovers of over 9 s, all nodes had been dead for 6.4 or 6.5 s.
- Told and not judged: no poll showed a job with less committed than an earlier one had, and `wall_s` was
  at most 1.0 s outside what the client's clock allows (on files, 0.0). All clocks here were the same.

Seven runs at ed9c45d, made while the checks were written, also kept every promise, with peaks of up to
80.2 MiB: seeds 21 and 1 (twice) on files, 22 and 2 (twice) on S3, and 23 on S3 with forty users. Three
had a takeover of over 10 s. In one of 15.2 s, all nodes were dead for 7.9 s, and the next coordinator
was then paused for 3.9 s. The records of the others, of 10.7 and 13.0 s, were not kept, so their cause is not known.

## The final code on six one-core VMs

No more machines could be had at the time. Forty users and S3, with the faults of the run on 16, a third of the machines at a
time. All 27 checks held in both runs, and no job failed.

| Commit, seed | Seconds | Committed, cancelled | Peak memory of 96 MiB | Seconds without an answer at each takeover |
|---|---|---|---|---|
| 02bc2f5, 11 | 406 | 648, 124 | 89.0 | 6.9, 2.0, 9.2, 0.4, 23.4 |
| 2a284b7, 12 | 315 | 445, 96 | 89.2 | 7.0, 1.6, 9.0, 0.3, 23.5 |

In the plan's order, the third follows the death of all nodes for 6 s, and the last 20 s without the store. With clocks twenty
minutes apart, `wall_s` was at most 0.7 s off.

One change followed, to the patience with slow owners (f8bc5e9). With it all 27 held on one machine, for seed 41 on S3 and 42 on files.

## Changing sources, children and the quota

A fourth reader of the documents, who had not read the engine either, added four checks (31 now, with 41 forgeries).
The users' stories and the faults are as they were. A record must now also show nodes at several addresses.

- **Archivists** (two, or six beside the forty) append to a running job's source, replace a chunk, or change its unit,
  packing, calendar or a label. No verdict rests on timing: a change that must fail the job is followed by new values
  in a chunk, so a job that went on regardless would commit them. Only those jobs, and those whose chunk is replaced, may fail.
- **Children** are sampled with their node, every 50 ms, by their private memory. A shorter spike can be missed.
- **The quota** has a test of its own, `test_quota.py`: a user's 200 open jobs survive a takeover, and one more is refused.

Two first attempts were wrong. A new check wanted every such error to name the source; one for a replaced chunk names
only the chunk, and the documents promise no more. And changes made inside the busy driver came after the job's end, on S3
nine times in ten, so they are now made by a process of their own.

At ff0fa05, with `promises.local HOME --crowd --seed N --rounds R`, nodes of `--memory 96MiB`, and a load average between
50 and 95. Each seed was run once. Every job that failed was an archivist's, and blamed the change.

| Seed | Store | Faults | Committed | Cancelled, failed on purpose | Most jobs open | GB read | Peak memory, MiB | Sampled with children | Longest takeover, s | Checks held |
|---|---|---|---|---|---|---|---|---|---|---|
| 51 | files | 13 | 211 | 25, 12 | 46 | 26.7 | 85.9 | 86.0 | 8.4 | 31 |
| 53 | files | 39 | 488 | 69, 24 | 50 | 63.9 | 84.3 | 81.9 | 11.1 | 31 |
| 52 | S3 | 13 | 220 | 23, 10 | 43 | 29.8 | 84.3 | 78.3 | 8.0 | 31 |
| 54 | S3 | 26 | 300 | 39, 9 | 42 | 38.4 | 85.5 | 85.5 | 9.1 | 31 |

The takeovers of 11.1 and 10.0 s, both of seed 53, include 7.7 and 5.4 s in which all nodes were dead.

## Not exercised

- A store that loses power under S3 (versitygw does not sync), AWS itself, or a network file system.
- A missing sync of a *folder*: on these disks any sync saves all names. Nor torn blocks.
- A full scratch budget on the VMs. On one machine the peak has reached 30 of 32 MiB.
- A manifest write whose reply is lost, a damaged frame, and a disk that fills after some writes succeeded.
- A cancel aimed at the last manifest, and the newer codecs and keywords.
- Under faults: a new type, chunk grid or codec, a shorter shape, an input that kills its readers, and plans that
  need a child of over 16 MiB.
- The seconds in promises 8 and 9 are measured or left alone, never asserted.

## On sixteen VMs again

At ff0fa05, 46 users on 16 one-core VMs with CLUSTER and DEST on S3, through four minutes of faults: clocks ten minutes apart,
a paused and a killed coordinator, partitions both ways and one way, five machines without power, lost and reordered packets,
every node killed, and the store cut off for 20 s. All 31 checks held over 708 jobs, and 19 long ones had the bytes of one node.
Takeovers left clients without an answer for 1.4 to 8.8 s, and once for 23.4 s, which is about the store's outage. Two small
changes to when owners sample and merge came later (b7145cd, 0d5de5a).

## A run that never ended

From a fresh clone the S3 test ran into its limit of 600 s, with one Python process busy. We guessed that it was reading
the results back, and were wrong. Its record shows the last fault at 71 s, all users but one gone by 115 s, and that one
trying 174 more times to cancel a job that another was waiting for. Undisturbed, the job took 0.7 s. Submitting the two took
as long, since `run --detach` returned after 0.3 s. The engine answered every call; it had merely become too quick to catch.
On an idle cluster, the stories that append to a source or change its unit missed their job every time, too.

| Tried | With no round of faults to begin with |
|---|---|
| The other users stay until every story has been played | Ended after 55 s on files. Two runs on S3 were stopped after 6 min: the users mostly waited for their reader. |
| Also, readers in six processes, and faults are dealt until every story has been played | Ended after 103 s on files, and 120 and 149 s on S3. |

A pause or a cut holds a job for seconds, however fast the machine is. The rounds that were asked for are dealt as before, and any
further faults follow them. A story that is not a user's first now gives up stopping a job after ten tries, as that of sharing did.

Reading was a cost of its own: botocore took about half of the driver's interpreter, a quarter of that to ask for sizes that
nobody needed. With forty users on S3 (seed 11; one run each, at a load average of 50 to 80), a look at a committed result took 2.9 s
and now takes 0.9 s. The run took 331 s for 234 results, and now 249 s for 326.

## The small print

A fifth reading of the documents, again without the engine, added ten checks (41 now, with 57 forgeries), and sorted them by
subject. The other users' stories are as they were. `docs/guarantees.md` now lists what the record does not show, and why.

- **Sticklers** (two, or six beside the forty) send another request to a used DEST, race two requests for an empty one, remove or
  truncate an input chunk and mend it, press Ctrl-C in `wait`, lose their token while a job runs, and ask for a variance, a sum and a
  low quantile. `faults_cost_only_time` has one more excuse: a failure that names the spoiled chunk, before it is mended.
- **The reader** also compares metadata and coordinates, and `verify` is run on stopped jobs too.
- **The operator** scrapes every node, and at the end asks for the endings again. Each poll of `status` is held to what users were told.

At 0d5de5a, with `promises.local HOME --crowd --seed N`, 52 users, and a load average between 80 and 150. Each seed was run once.

| Seed | Store | Faults | Committed | Cancelled | Failed on purpose | Failed otherwise | Peak memory, MiB | Checks held |
|---|---|---|---|---|---|---|---|---|
| 61 | files | 33 | 375 | 63 | 38 | 0 | 87.4 | 41 |
| 62 | S3 | 62 | 575 | 90 | 45 | **14** | 85.0 | **38** |

**Promises 8 and 9 were broken.** A job that had committed nothing after 13 takeovers was taken for the cause of them, and failed,
even if it had only stood in the queue. That ending also showed no plan. No earlier run had so many takeovers in one job's life.
One node shows it too, if it is killed 13 times while a long job waits behind shorter ones.

One fault was the check's own. Started in the background by a script, it passed on an ignored SIGINT, so its Ctrl-C never ended a `wait`.

At b1977ec a takeover is charged only to jobs that had a gang. All 41 checks then held for seed 64 on files (21 faults) and for
seed 62 on S3 (39 faults). No job of the latter met more than nine takeovers, so it was run with `--rounds 5` too: all held through
65 faults, and eight jobs met 13 to 18 takeovers. A job whose readers are killed six times still fails, as promise 11 says.

## A second reader

The changes above were read by someone who had not written them, and the two tests were run 13 times: alone on one and on two cores
(140 to 312 s), and up to eight at once on twenty. Two runs failed.

- **The check's own fault.** One forgery brought back the first job to commit, and went unnoticed because that job's user had run it
  twice. It now takes the last. The check itself is as it was.
- **The engine's.** A plan that needed more than 16 MiB waited 10 s for memory while the coordinator was paused and then muted, and
  the job was turned away. It now waits six times.

Of 4,000 fresh seeds of the simulation, 913040 failed a job beside a healthy node: once all had failed as leaders, the same one
was chosen every time. Those that have failed least often now go first, and 8,000 further seeds passed.

## After the last fixes

All 41 checks held under the forty users: on 16 VMs at 6959295 (865 jobs, through partitions, pauses, power cuts and clocks ten minutes
apart), and on one machine at f2e2cd3, on files (38 faults) and on S3 (13). The longest takeovers were 23 s, about the length of
the store's outage, and 12.5 s, for half of which every node was dead.

The commit between the two came from a reader, not from a run: a job failed for want of a large node when the only one had once
resigned as leader. The simulation draws equal nodes, and so cannot find such things. Another reader suspects one more, which is
not reproduced or mended: that no node fits is remembered even after the only large node has been pardoned.
