# 444: Redirects that were allowed for one URL held for its whole server

Subsystem: Security, permissions and credentials

**How it showed** (i05). A user redirected a file of hers into `/licensed`, which only that folder's entry lists. The nodes followed, with its credentials.

**Cause.** The lists of all entries for one server were pooled.

**Fix.** A redirect must be listed by an entry that covers the URL that was first asked for, or the URL that redirects.

**Cost.** A configuration that relied on the pooling must list the target where it is needed.

**Test.** `test_an_entrys_redirects_hold_only_under_its_url`.
