# 785: A flood of connections from a node's address evicted its handshake

Subsystem: Security, permissions and credentials

**How it showed.** With room for 256 handshakes, 300 connections from one address closed an older one from there.

**Cause.** Before a handshake has ended, the limit knew only the address.

**Fix.** A node puts a MAC of the connection's two addresses and ports in its first packet, as the server's name. Connections that show it are counted apart, so a flood evicts only its own, and a proof that was overheard fits no other connection.
The kernel hands a connection over only once its first bytes have come (`TCP_DEFER_ACCEPT`), so the proof is there to be seen.

**Limits.** Behind a NAT the proof does not match, and a node is counted by its address as before. A flood that fills the kernel's own queue, or the link, is beyond any program.

**Cost.** A connection that sends nothing is closed after about 25 s, not 10.

**Tests.** `test_a_flood_from_a_nodes_own_address_does_not_evict_its_handshake`, `a_flood_from_its_own_address_evicts_no_node_in_the_middle_of_its_handshake`.
