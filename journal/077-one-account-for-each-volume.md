# 077: Caches, spill and records share one account of each volume's space

Subsystem: Memory and disk budgets

**Problems,** from an outside check of 238e92f. Each writer had a budget of its own, and only the result cache looked at the disk (journal 047).

- A `--local-cache` larger than the free space filled the volume to 0 bytes. With CLUSTER on it, no lease could be written, and a restart did not help.
  The result cache had done the same in 0.1.0, and that fix had been made for that one cache.
- With `--scratch-budget` set, the same cache took the space of spill, and jobs failed with "scratch disks have failed".
- The default scratch budget was 80% of the free space less `--local-cache`. After a restart the kept cache was taken off twice: 280 MiB, then 120 MiB.
- `--cache 4MiB` took 100 MiB in 25,571 inodes, because it counted lengths.
- A cache whose folder was deleted had no more hits, and showed as full.

## Where the balance is kept

Several nodes share a volume, and so do programs that know nothing of us. Only the last of these designs was built. The others fell on paper.

| Design | Why not |
|---|---|
| A pool in each process, sized at the start, like memory | It is wrong as soon as a neighbour or another program writes. That was the defect. |
| A ledger file that the nodes lock | It needs space and a live lock holder just when there is neither, and misses other programs. |
| `fallocate` for each spill reservation, so that the kernel keeps the promise | A reservation is the most that shards can ever need, and a quantile spills a small part of that. Caches would be flushed for bytes that never come, and on a tmpfs the memory would be touched. |
| **The file system's own count, read before each write** | Chosen. |

Each write names its purpose, which gives the free space that it must leave, and whether it may evict. Spill's promise is kept lazily: a cache may
use the space until spill really writes. That works because every cache's files could already be deleted at any time, by anybody. So a node
evicts from idle caches and from a paused neighbour's without asking, and from the result cache without a coordinator.

A process adds its own writes that are under way. Those of other processes can overshoot a floor by one write each. The gaps between the floors
absorb that, and a write that the file system refuses evicts and is repeated. That rule also covers quotas, which `statvfs` does not show.

**DEST goes through the account too,** if it is on the volume of CLUSTER or of scratch. Otherwise one user's large rechunk could stop elections
in the same way. Any other volume costs one look-up for each store that is opened, and no `statvfs`, which is slow on a parallel file system.

**So that a new writer cannot forget:** `Location::open` returns no store on a folder without the wrapper, and a put that names no purpose counts as
a job's, or as a record if it is a put-if-absent. For plain files, Clippy's `disallowed-methods` refuses `File::create` and its kin in the crates
that a node writes with. `openat` is not on that list, since most of its callers only read.

## What it replaced

The result cache's own `statvfs`, its halving, its pause of a minute, the retry loop of the metadata store, and the subtraction of `--local-cache` from the default
scratch budget. The subtraction stays on a tmpfs, where both are memory.

## Results

| Case | Before | After |
|---|---|---|
| A cache of 1 GiB and CLUSTER on 100 MiB | 0 bytes free; no job, also after a restart | 15 MiB free; seven jobs of seven |
| Default scratch budget, before and after a restart | 280, 120 MiB | 280, 280 MiB |
| `--cache 4MiB` after ten years of daily means | 100 MiB, 25,571 inodes | 4 MiB, 1,015 inodes |
| Hits of 365 after the folder is deleted | 0 for good | 365 from the fourth job on |

## Limits

- All tests on real nodes use a tmpfs. A quota is tried only against a fake disk. The simulation has no file systems, and so no account.
- A file system that counts freed blocks seconds late, as ZFS does, will evict more than it needs to. That costs only hits.
- The default scratch budget does not count a result cache on the same volume as free.
- When no cache is left and the volume is still full, the scratch disk is quarantined as before. The scheduler does not plan with the free space.
