# 786: Why a crash in a C decoder still ends a node

Subsystem: Security, permissions and credentials

**The problem.** Chunks are decoded in the node, partly by C libraries. A chunk that crashed one would end up to six nodes before its job failed (promise 11). An hour of fuzzing for each parser found none (journal 175).

| Option | Outcome |
|---|---|
| Catch the signal, and fail only that job | Rejected. The heap may be damaged, and holds other jobs' values. A lost node costs time, and this could cost a wrong answer. |
| Fork for each read | Tried outside the engine, on a busy machine. With 1 GiB resident, decoding 1 MiB of zstd took 77 ms of processor time, against 1 ms. A child of a process with threads can also inherit a held lock. |
| The sandbox for each read | Its process takes 5 ms to start, and 16 MiB. The smallest node has 20 MiB for all its work. |
| The sandbox only for trial reads | Not built. Two nodes would still end before a batch is a suspect. |
| A lasting child for each thread, with shared buffers | Not built. It would work, but every format's reader, the buffer pool and the sizing of jobs would change, and the least budget would grow with the threads. |

So a fix is possible, and is not made. `test_a_chunk_that_crashes_c_code_ends_no_node` is still expected to fail.
