# 2459: The restart command after an upgrade was another request

Subsystem: Running and watching a cluster

**Found by** independent testing of the operator's tools, f03.

**How it showed.** It lacked `--absent-chunks fill`, and turned a `--sink` job into an overwrite of its DEST. An update became an overwrite too.

**Cause.** Only the plan's operators were read back, and `--overwrite` was always added.

**Fix.** The mode, `sink` and `fill` are read too. A command is shown only if its flags give the job's scan again.

**Test.** `test_the_command_that_restarts_a_job_is_the_same_request`.
