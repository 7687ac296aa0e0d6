# 346: A result made with `--absent-chunks fill` satisfied a strict run

Subsystem: Sources that change, resuming and upgrades

**How it showed.** A DEST that was made with `--absent-chunks fill` let a run without it exit with 0, though three of four chunks were missing (a20).

**Cause.** The option is left out of the request's hash, so that a failed job can resume with it. Nothing else told the two apart.

**Fix.** A manifest says whether its job could fill. A strict job that meets such a manifest opens each input chunk, and fails on an absent one. Versions do not tell, since the chunks of a shard share one.
A strict request does not join a job that fills, and is refused while that runs.

**Cost.** One request for each chunk, in such a resume only. Manifests have a new field.

**Test.** `test_a_result_with_filled_chunks_does_not_satisfy_a_strict_run`.
