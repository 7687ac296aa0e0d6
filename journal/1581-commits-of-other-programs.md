# 1581: What a run does with the commits of other programs

Subsystem: Committing and verifying Zarr results

**The problem.** An update keeps the manifests of the last run. If somebody has committed on top since, a snapshot of those manifests silently undoes that commit.

| Option | |
|---|---|
| Commit the result regardless | The history keeps their work, but nobody is told that readers no longer see it. |
| Refuse after any commit | Correcting a title would cost all 45 years again. |
| **A three-way merge of the last run, the tip and the new result** | Chosen. Attributes and further arrays are kept. Changed values are refused, before anything is computed and again at the commit. |

An added array is refused too if the run would change one of its coordinates, even at the same length, since its values would get other labels.
Each snapshot records what it has kept, or the second update would take that for its own and drop it.

**What stock xarray showed.** Values were first compared by the ids of their manifests alone. But `to_zarr(mode="a")` writes every coordinate again, so adding any variable was a conflict. A coordinate's one chunk is now compared.
The same call empties the group's attributes, `history` and `coordinates` included. So removed attributes come back, and only those that were set are kept.

`delete` refuses a repository in which another program has committed, on any branch, as it spares such files in plain Zarr ([1001](1001-files-of-other-programs-in-dest.md)).
