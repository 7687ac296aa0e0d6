# 746: Other nodes relay the calls of a client that cannot reach the coordinator

Subsystem: Lost nodes, stragglers and coordinators

**How it showed.** Such a client gave up, though it reached other nodes.

**Cause.** It knew only the address in the lease.

**Fix.** Each renewal of the lease names four other nodes, and all take turns. If the coordinator has renewed its lease while it did not answer, the client asks those to
relay its call, and keeps to the first that does. A relay sends the user's own token along, and the coordinator treats such a call as that user's, with that user's limits.
Relayed calls of users have a connection of their own, so that they hold up no heartbeat.

Electing another coordinator was rejected: a user cannot vote, and one client's route should not move the whole cluster.

**Cost.** Each command of such a client starts 3 s late. The protocol and the lease's format change.

**Tests.** `test_coordinator_cut_off_from_the_clients_alone`; `test_a_relayed_call_has_only_its_users_rights`.
