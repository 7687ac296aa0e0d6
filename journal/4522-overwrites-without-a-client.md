# 4522: Overwrites without a client

Subsystem: Deleting and overwriting

## The problem

`run --overwrite` writes a hidden result, and the command then swaps it in, or copies it in a bucket, with its user's own rights and under a lock that ends with its process. A remote client has no such rights, and may close its lid.

## Options

| Option | |
|---|---|
| The serving node drives the command's code | That code follows paths, takes `flock`, removes trees and reads records of any size. All of it would have to be confined. It would stop with its node, until some later call resumed it. |
| The coordinator swaps, from the job's record | The same confinement, and a new step in ending a job. A swap is not idempotent, and in a bucket each try draws a new claim, so a paused coordinator could displace a later result. |
| A revision that keeps nothing (`WriteMode::Recompute`) | Chosen. It is how the command overwrites a repository, and what an update does. The coordinator already commits it by put-if-absent, anybody finishes it, and the sweep of the simulation already kills and repeats each of its requests. |

No step of an overwrite was copied, and none is new. The command still swaps folders, since its users are promised that: readers never wait, and it replaces what a revision cannot,
such as an edited result or one of 0.6.0. Moving it too would remove about 850 lines, once revisions can do that.

## What a revision lacked

- **It ignored other programs' arrays.** Only an update looked at its base, and a repository merges. An array that xarray had added would have stayed, under the new labels. An overwrite now checks its base as an update does, at the start and at the commit.
- **It keeps the claim,** and `delete` and `share` told results apart by that alone. A late deletion would have removed the overwrite. They now name the revision too, which also spares a later update.
- **A local `Job.result()` would have given the overwrite's values,** for the same reason: it asks only whether the job has run under the claim. An overwrite now leaves an empty record, `revisions/N.new`, which outlives later updates.
  The first version missed this.
- **A submission that had joined another job was forgotten after 20 s,** or with its coordinator. Its repeat would then have run as a new job, and replaced a later result. An open job's record names those who have joined, and its ending is now recorded under their ids too.
- **The groups above DEST were the client's to renew.** For a token without an account, the nodes do it inside the granted folder, and only after DEST has been seen to be the user's. A root that they cannot read is a refusal, since nobody else will look.
- **Closing the result to its readers removed the user's own account,** which a remote client does not name. Accounts that may write it now stay.

## What it costs

While the job runs, and after it has failed, xarray reads the old result but `gridshift.open` wants `partial=True`, as for an update. While the files are moved there is no result to open. A repeat computes everything again, unless the cache has it.
