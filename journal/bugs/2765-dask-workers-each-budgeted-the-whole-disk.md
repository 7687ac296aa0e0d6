# 2765: Dask workers on one machine each budgeted 80% of its disk

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, P16.

**How it showed.** Two workers had 33 GB of scratch together, on a disk with 20 GB free.

**Cause.** Each node took itself for the only one.

**Fix.** `up` counts the workers of each host. One that comes later, on a new host, assumes the largest count. Workers with a disk each now get less than they could, and those added later to a known host still get too much. `--scratch-budget` settles both.

**Test.** `test_workers_on_one_machine_share_its_disk`.
