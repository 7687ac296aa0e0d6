# 3602: The advice after an upgrade turned an append into an overwrite

Subsystem: Sources that change, resuming and upgrades

**Found by** independent testing of upgrades, r02.

**How it showed.** The failed job of an append said to submit it again with `--overwrite`, which replaces the archive with the new steps. A Python job was given the command of another request.

**Cause.** An append computes its data as a plain job in a hidden folder. The command was checked only for how it reads the source.

**Fix.** A job with a hidden DEST says to repeat the call that began it. No command is offered for a plan that drops a dimension, or sets attributes or the layout of quantiles.

**Test.** `test_a_job_that_no_command_spells_is_advised_none`.
