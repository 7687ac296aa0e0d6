# 4331: A burst of buffers takes the free list's share before it evicts logs

Subsystem: Memory and disk budgets

**Problem.** In the simulation, eight nodes without disks lose one late. One run of six read 1.153 times, where the lost node's own reads explain 1.135. Two parcels of one reader were evicted while they were being replayed.

A replay is the moment at which a node has the most buffers: frames leave and arrive, and heirs prune. Any new buffer evicted cached ones until an eighth of the budget was left to the free list ([4240](4240-reserved-memory-holds-the-logs.md)). So a log was dropped just when it was needed, for memory that nobody needed.

| Option | |
|---|---|
| Give the test more memory | It would hide the case that the logs are for. |
| Keep what is being replayed out of eviction | A reservation could then wait for a cached buffer, and deadlock. |
| **Evict for live buffers only at the full budget** | Chosen. Each new cached buffer wins back some of the free list's share, by evicting at most twice its size. |

**Measured.** That run now reads 1.135 times. Twelve seeds read 1.07 to 1.135, with no incomplete replay. With a quarter less spare memory they read 1.07 to 1.14, and three of them lose a parcel or two.

**Cost.** While owners finish and no reader adds to a log, the free list can be empty, so buffers are mapped anew. I did not time that.
