# 141: Python child processes: memory limits, and ending with the node

Subsystem: Users' functions

## The problem

A user's function may crash, hang, or allocate without end. None of that may reach the node, and nothing may be left when the node is killed.

## Ending with the node

`PR_SET_PDEATHSIG` reaches only the child, and follows the thread that started it. Setting it before `exec` would also make the node `fork` its gigabytes.
A thread in Python cannot act while C code holds the interpreter's lock. So the child's stdin is a pipe that the node never writes to, set to `O_ASYNC` with `SIGKILL` for the process group.
However the node ends, the kernel closes the pipe and kills the group. The shared memory is a sealed `memfd`, since a child that truncated it would kill the node with `SIGBUS`.

## The limit

`RLIMIT_DATA` needs no privilege, and turns a failed allocation into a `MemoryError`, after which the child halves its block. A cgroup would count more, but is seldom delegated on Slurm or under Dask.
The limit counts what is mapped, and not what is touched. That cost us once: with xclim a child was given **1,830 MB**, because pandas loads Arrow, whose allocator maps a gibibyte.
With `ARROW_DEFAULT_MEMORY_POOL=system` it is 488 MB. No constant suits both that and NumPy's 50 MB, so the client measures it in a trial.

## Reserving it

An attempt's minimum reservation has one child, and more are borrowed. Two guesses were wrong:

- *Ample limits are free.* With 128 MiB spare and 128 bytes an element, eight children reserved 3 GB of a pool of 3.6 GB, and used under 1 GB. Readers waited for memory for a third of the job.
  The limit is now 64 MiB and 48 bytes. A function that needs more gets smaller blocks.
- *Borrowing will do.* Owners' blocks fill all free memory, and a complete shard is never spilled, since it is about to be finished. On whole series all shards complete together, and a slow function had one core.
  A child may now displace blocks, up to half of the pool, and a shard that waits for a child may be spilled.

Children are kept for ten seconds between calls, because importing xclim or compiling with numba takes longer than a small sub-shuffle.
Each block is copied out of shared memory. A read-only view breaks `sort` in place, and a writable one would give a second try the first one's changes.

## No sandbox

We considered namespaces with no network and no view of CLUSTER. Many sites forbid them, functions read files of their own, and half a sandbox invites trust.
So a function is an operator's grant, and [the documents](../docs/operating.md#users-functions) say that it gives away the account.
