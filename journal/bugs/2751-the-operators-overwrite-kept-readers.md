# 2751: The operator's overwrite of a repository kept its readers

Subsystem: Security, permissions and credentials

**Found by** independent testing of the fix in 2455.

**How it showed.** Those with whom a user had shared an Icechunk result could read what the operator wrote over it.

**Cause.** Only a submission with a token reset the folder's list.

**Fix.** The operator's overwrite of another's private result narrows the list too. The accounts that may write the result stay, since it is still theirs.

**Test.** `test_the_operators_overwrite_of_a_repository_shuts_out_its_readers`.
