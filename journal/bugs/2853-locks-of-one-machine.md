# 2853: With local locks, two machines could overwrite one DEST at once

Subsystem: Committing and verifying Zarr results

**Found by** the list of known bugs, L18.

**How it showed.** By reading: on Lustre with `localflock`, and NFS with `nolock` or `local_lock`, both get the lock. One can then remove the other's new result just before that is swapped in.

**Cause.** `flock` succeeds there, and tells no other machine.

**Fix.** On such a mount, the first line of the lock's file names the machine that holds it, and another machine is refused. After a kill, the same machine goes on by itself, and another says which file to remove. Refusing the mount would have stopped users of one machine for nothing.

**Test.** `an_overwrite_with_local_locks_keeps_other_machines_out`. No real Lustre or NFS was at hand.
