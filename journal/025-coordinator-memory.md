# 025: Bounding the coordinator's memory: jobs are planned in a subprocess

Subsystem: Memory and disk budgets

All figures are from a busy shared machine, at a load average of 75 to 280 on 32 cores.

**The problem.** With forty users on S3 and `--memory 96MiB`, the node that coordinated peaked at
129.6 MiB, where 124.6 are allowed with an idle node's (016). It went from 70 to 105 MiB within a second
of taking over. Budgets of 32 MiB and less were passed too (024).

**What held it.** We had guessed the open jobs, or a store client for each. But clients are shared, and
a job takes under 20 KB. Sixty jobs from forty clients took a coordinator of 48 MiB from 19 to 62 MiB
as they were submitted, and the peak was gone by the time that they ran.

- *Planning.* The hours of 45 years are 3 MB, which are held about three times over while they are
  read. Eight jobs were planned at once, and a successor planned every open job again.
- *Leaders* kept a list of their inputs, and several copies of their versions while they wrote the
  manifest. A mean over a million hours took 59 MiB of a budget of 55.
- *A verdict* on a submission was kept for 20 s together with the whole future that had reached it.
  That was 12 of the 30 KB that we first measured for each job.

| Option | Why not |
|---|---|
| Reserve planning from the node's pool | A takeover would wait for shuffles, which give their floors back only when a coordinator tells them to. |
| Plan fewer at once | A takeover of forty jobs would take forty turns, and a plan's size is not known beforehand. |
| More slack | Every node would pay, and there would still be no bound. |

These were weighed, and not built.

**The choice** (b2acf69, bf93c07).

- Every job is planned once, in the child process that users' jobs already had, and the plan crosses the
  pipe. 010 had turned that down for the sake of its types; it took eleven derives, and the snapshot of
  the source could go. The job's record holds the plan, so a takeover plans nothing and opens no source.
  That lost the check that the metadata was unchanged, and a source packed anew while the cluster was
  down gave a wrong answer. Leaders now make that check, which also covers a job in the queue (9c6ea0f).
- Open jobs have a quota inside the slack, 1/32 of `--memory`. Past it a job is turned away, and one
  that could never fit is told a budget that would do.
- A leader looks its inputs up 1,024 at a time, and what it keeps for each is part of a member's floor.
- Connections, threads and code cannot be counted beforehand. So a node reads its own resident size, and
  withholds from borrowers whatever has outgrown two thirds of the slack. Owners then spill sooner.
- A budget under 40 MiB is refused.

| Peak, MiB | before | after |
|---|---|---|
| The promise check above, any node | 122.4 and 129.6 | 83.7 and 85.3 |
| Sixty submissions under 48 MiB, above idle | 42.8 | 23.0 |
| Forty submissions under 40 MiB, above idle | 52.3 | within budget |
| 35 years of zstd input under 40 MiB, above idle | | 22.2 |

**What remains.** The planning processes were outside the budget until [032](032-child-processes.md).
Measuring takes only from what is borrowed, so it cannot help a node whose floors fill its
pool. A leader without a gang (a copy) has no floor for its inputs. A successor takes on all recorded
jobs, even if it is smaller than the node that accepted them. A plan is good for one version of the
program, so an upgrade fails the open jobs, which the same commands then resume.
