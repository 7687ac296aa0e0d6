# 2767: Parsing one request took a node far over its memory

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, S13.

**How it showed.** A user's request of under 1 MiB, with 140,000 small objects in an attribute, took 123 MiB on a node of 40 MiB.

**Cause.** The quota counted a request only once it had been parsed.

**Fix.** A node first counts the commas and brackets in a user's message, and refuses one that could take half of its memory. That memory is still not reserved, and each thread can parse one request.

**Test.** `test_parsing_a_users_request_stays_within_a_small_nodes_budget`.
