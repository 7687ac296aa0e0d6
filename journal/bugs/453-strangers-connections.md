# 453: Connections without a token passed the memory budget

Subsystem: Security, permissions and credentials

**How it showed** (f20). A thousand connections with 64 calls each took a node of 64 MiB to 149 MiB.

**Cause.** One limit of 1,024 held both for handshakes, which are small and which all nodes make at once, and for connections that may make calls.

**Fix.** After its handshake, a connection without a valid token comes under a second limit: one for each 8 MiB of `--memory`, from 48 to 512. As before, the address with the most loses its oldest.

**Cost.** If more users than that connect from one address within the same moment, some have to connect again, which their clients do.

**Test.** `test_calls_without_a_token_stay_within_a_small_nodes_budget`.
