# 447: A private result was written into another account's folder

Subsystem: Security, permissions and credentials

**How it showed** (f19). An account without a token made the hidden folder of an overwrite first, and could then read the result.

**Cause.** Nodes left the permissions of a DEST alone if any other account had made it.

**Fix.** A user's job is refused unless DEST's folder is absent, or belongs to that user, the nodes, root or the owner of the granted folder. The owner is checked again on the open folder, in case it was made in between. The operator, and a run without a cluster, may choose any DEST, but the first check holds for the hidden folder in which their overwrite or NetCDF file is staged.

**Cost.** A colleague can no longer prepare an empty DEST. In a folder that all can write, a stranger can still take a name first, and so get that one DEST refused.

**Tests.** `test_a_result_is_not_written_into_another_accounts_folder`, `test_a_run_without_a_cluster_stages_nothing_in_another_accounts_folder`.
