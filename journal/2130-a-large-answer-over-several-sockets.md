# 2130: A large answer is striped over several sockets

Subsystem: The Python client and the command line

Amends [journal 1520](1520-small-questions-from-memory.md).

## The problem

Loading a year of maps took 1.1 to 1.5 times as long as on Dask's threads. All cores decoded it. Then one thread of the engine wrote it to one socket, and one thread of Python read that into fresh pages, which the kernel had to clear first.

## Options

| Option | For and against |
|---|---|
| Python maps the engine's memory, as a `memfd` | No copy. But shared memory has no huge pages by default, and tiles are not laid out as the array is. |
| Python reads the engine's memory with `process_vm_readv` | One copy, on any number of threads. But it needs the right to trace the engine, which hardened systems deny. |
| Each engine starts with sixteen sockets | Each of a user's threads has an engine, so sixty threads would use up a process's descriptors. |
| **The engine passes sockets with the answer that needs them** | Chosen. An answer under 8 MiB goes as before. |

Only the last was built. The engine says how many bytes of each array go over each socket. A part that is cut short, or a descriptor that does not arrive, makes the request a job, as the engine's death does.

## Measurements

`load` of the sweep, on 0.9 GB and eight cores of an overloaded machine, alternately:

| Seconds | One socket | A socket for each thread |
|---|---|---|
| A process's first call | 3.77, 3.77, 3.87 | 2.52, 2.02, 1.91 |
| Its second call | 1.10, 1.02, 1.32 | 1.29, 0.64, 0.61 |

A mean of the same input took about 0.5 s there. The result is still held twice, so twice its size is cleared. [Journal 2133](2133-the-timings-of-release-0-7-0.md) has the request on a quiet machine.
