# 3823: An update takes only the manifests that its own job has written

Subsystem: Updates and edits

**Problem.** A backup gives generation numbers out again. [3604](bugs/3604-an-open-job-wrote-into-a-restored-result.md) has a job check whose generation it has before each sub-shuffle. A restore and a second update within one sub-shuffle still let the first job's manifest into the second's slot.

| Option | |
|---|---|
| Check again just before the commit | Narrows the gap, and a paused leader still passes it. |
| The job's id in the keys of slots and staging | Every reader of slots, the Python package included, would need both spellings, and later updates refer to earlier slots by name. |
| Compare the manifest's `job` | A kept manifest has the id of the job that computed it. |
| **The slot's record names the job that filled it** | Chosen. |

Slots are written once, and a job reads all of them as it closes. An update that finds another job's name there fails before anything is replaced. Its repetition has a new generation, and keeps only manifests with its own recipes. Old records have no name, and old releases ignore it. A plain run needs none, since all jobs of one revision have one request.

The other direction was open too: the first job could commit the second's revision, up to 20 s after its last check. It now checks its generation as it commits.

**Test.** `no_job_from_before_a_restore_enters_a_later_update` in the simulation of reused DESTs.
