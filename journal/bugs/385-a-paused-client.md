# 385: A client that was paused gave up when it woke

Subsystem: The Python client and the command line

**How it showed** (g11). A local `run` that was paused with its nodes for over a minute failed as it woke.

**Cause.** The client counted its own pause as time in which no node answered. A local run also ignored `--patience`.

**Fix.** The client counts its wait in steps of a second, and a pause as one step. A local run has the patience that it is given.

**Cost.** None.

**Test.** `a_pause_of_the_client_itself_uses_up_none_of_its_patience`.
