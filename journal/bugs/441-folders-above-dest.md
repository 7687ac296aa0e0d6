# 441: Named pipes, deep paths and strangers' claims above DEST blocked the coordinator

Subsystem: Security, permissions and credentials

**How it showed.** Named pipes at `__gridshift/claim.json` above DEST took all of the coordinator's threads (f01). A DEST 16,000 folders deep took gigabytes (f17). Any account's empty `claim.json` in `/scratch` got every DEST below it refused (f11).

**Cause.** The check that DEST lies in no result opened a claim in every ancestor, all at once, with a blocking open that followed links. It believed any file.

**Fix.** It looks at 16 folders at a time, opens no file, and keeps the confinement of a user's DEST, in buckets too. In a sticky folder a claim counts only if it belongs to the folder's owner. A user's DEST may be 256 folders deep, and the confined walk ends after 512 names.

**Cost.** Deeper paths are refused. A result in a sticky folder that another account made no longer keeps a DEST out of itself.

**Tests.** `test_a_pipe_in_the_place_of_a_claim_above_dest_is_not_opened`, `test_a_very_deep_dest_is_refused_before_anything_is_made`, `test_a_strangers_claim_does_not_close_a_sticky_folder`.
