# 1944: An overtaken submission, a job that barely fitted its node, and a DEST that is a plain file

Subsystem: Scheduling and sharing a cluster

## An overtaken submission ([834](834-an-overtaken-submission.md))

A repeated submission keeps its generation in DEST, which an equal job may have fenced off meanwhile. Giving it a new generation under its old id is unsafe, since a stalled coordinator's save could bring the old one back.
So the coordinator now answers `Overtaken`, and the client submits once more under a new id. A late save then records only a job that is fenced off already.
The check is one more round trip to DEST for each submission. A cluster's first coordinator has no predecessor, and skips it.

## A job that barely fitted its only node ([757](757-no-node-fits-after-many-restarts.md))

This was a fault of the simulation. I guessed that the estimate took an earlier stage's files to lie beside the source, and not in DEST. The two sizings showed another cause.
The simulation replaces a synthetic source by simulated objects, which need memory for fetching: 0.5 MB more here. Its nodes size a job with those, and its estimate with the synthetic source.
Real nodes open a source just as the estimate does. The seed stays, with files in the least memory, and with objects in 1 MiB more. Another seed can meet the same false alarm.

## A DEST that is a plain file

Beside a job whose plan is not loaded, DEST was searched for that job's claim, which failed. A file now holds no claim, and is refused like any other.

## The two promises

**An update that computes nothing takes no last look.** Nothing is lost by that. Each kept sub-shuffle is compared with the source after the request has come, and its inputs have had those versions since an earlier job read them.
So all of them had those versions when the request came, which is the one state that is promised. A request that joins the job later does get a last look. A second listing would double the cost of such an update.

**A check of access holds for every job that was submitted before it** ([1443](../1443-cheap-checks-of-access.md)). 0.6.0 asked again at each use of the local cache, and did not check each chunk of a cached result at all.
The difference is a chunk that is denied while a job is open: that job may still get it from a cache. It could have read the chunk itself when it was submitted, and no later job gets it.
Restoring that is one line, `is_access_confirmed`, and brings back one request for each object and job. Those filled the store's server on a busy day, so it stays as it is.
