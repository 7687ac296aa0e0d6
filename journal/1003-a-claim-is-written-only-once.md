# 1003: A claim is written by a request that succeeds only once

Subsystem: Deleting and overwriting

Supersedes the last two points of "What remains" in [1002](1002-leftovers-of-a-deleted-result.md).

**The problem.** A claim was created by put-if-absent, which succeeds again once a deletion has freed the key. The claim came back with its old id, and the protocol assumes that no id lives twice.
`dest_reuse` showed a false success (57885), a chunk that outlasted its result (36035) and a result that `delete` refused (62957). `test_leftovers.py` forced the loss of a restored file.

| Option | |
|---|---|
| A new id for a job that joins | Not built. A paused job still finds its old id live, and repeated records still make a result that a deletion takes files for. |
| An upload on every store | Not built. Azure accepts a block and its list again, and a stray block would make a deleter put a marker at the claim's key. GCS would need a staged source. |
| A placeholder on every store | Not built. On S3 a repeated placeholder has its old ETag, so the repeated claim would replace it. |
| **An upload on S3, and a placeholder on Azure and GCS** | Chosen. The tombstone is already written in these two ways. |

**On S3** the claim is a multipart upload, completed if the key is free. Some servers ignore that condition, where they honoured that of a put. So the winner aborts the other uploads to the key, and then reads which claim stands.
A rival that has seen the key free has its upload open by then. On such a server, without the permission to list and abort uploads, a racing job can still replace a new claim. Only the abort is tested, on versitygw, which honours the condition.

**On Azure and GCS** the job puts an empty placeholder if the key is free, and replaces that version of it by the claim. No version comes twice. A placeholder that is left is no claim: the next job replaces it, and `delete` removes it.
Version 0.6.0 takes one for a damaged claim. GCS limits the writes to one name to about one a second, so the second write may need a retry. That was not tried on GCS itself.

If no claim stands afterwards, the job fails and does not try again, since its claim may have lived and been deleted. A file system keeps put-if-absent, and so does a store without `ConditionalWrites`, which is only the cluster simulation's.

**Cost,** once for each new result: 6 requests for 1 on S3, and 4 for 1 on Azure and GCS. It was not timed.

**Another cause that the search found** (17269). A job saw DEST free, lost the claim to an overwrite of the same request, and joined that half-made copy as its first job. Only a resume checked for a copy.
A later job then reported success for a result that was not whole. Losing to a copy now counts as a resume, and `test_leftovers.py` forces that order.

**The search.** With the first fix alone, the seeds up to 36,000 failed only in 17269. With both, none of the 126,000 from 36,000 to 162,000 failed. Journal 1002 had eight failures in at most 110,000.

**What remains.** A claim's id is its job's id. So a deposed coordinator that is paused before it opens the upload or reads the placeholder, and wakes after the same job's result was deleted, creates that id again.
That was reasoned, and has no test: `dest_reuse` gives each actor its own id. A random id for each claim should end it. It was not tried. The tombstone's random number and `check_claim_has` stay for this case.
