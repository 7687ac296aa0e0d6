# 3209: A coordinator at the address of the last one took work from its gangs

Subsystem: Lost nodes, stragglers and coordinators

**Found by** the simulation, seed 200006292.

**How it showed.** In a rolling restart, three healthy members lost their shards and batches, and were taken for crashed.

**Cause.** The coordinator was started again at the same address, and won the next term within milliseconds. Nodes that had not noticed the gap sent it heartbeats for the old term. Those list no inherited attempts, so the new coordinator took the nodes for idle.

**Fix.** A heartbeat names its term, and gets no answer from the coordinator of another. The node then reads the lease, and reports what it has inherited. The protocol has a new version.

**Test.** `a_coordinator_at_the_address_of_the_last_keeps_its_gangs`.
