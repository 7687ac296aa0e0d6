# 4102: A new coordinator rewrote every job's record before it started anything

Subsystem: Lost nodes, stragglers and coordinators

**Problem.** With CLUSTER in a bucket 30 ms away and 2,500 jobs open, a tiny job ended 12.6 s after the coordinator was killed, and with 3,900 after 22 s. Ten are promised. The new coordinator read and rewrote each record, 16 at a time: two round trips for each, so 9 s for 2,500.

| Option | Verdict |
|---|---|
| Recover running jobs first, and the rest in the background | A record must be read to know whether its job ran. Until all are read, a new job could overtake older ones, a repeated submission would not find its job, and `status` would lie. |
| One record for the whole queue | Every submission would rewrite it. |
| **Save only the records that change, and read more at once** | Chosen. It adds no state. |

A waiting job's record does not change at a failover: its age is the saved age plus the store's own time since then. The rewrite had a second effect, which I nearly lost. It synced the folder, so a record whose writer was killed between its rename and its sync became durable before a repeated submission was acknowledged. So a record younger than 30 s, the kernel's time for writing back, is still saved again.

A coordinator now reads one record at once for each 16 MiB of its memory, from 16 to 128.

**Result,** one run of an unoptimised build: 4.5 s with 2,498 jobs open, and 1.7 s with none. It made 5,094 reads and 744 writes. The two changes were not timed apart.

The test of thirty coordinators on three nodes allowed five failures among twelve seeds, where one in twenty fails (journal 3700). It now allows five among 36.
