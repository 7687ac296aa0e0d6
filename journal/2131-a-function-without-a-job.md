# 2131: `compute` calls a user's function without a job

Subsystem: Users' functions

Kind: measurement

Amends journals [1520](1520-small-questions-from-memory.md) and [2003](2003-what-the-sweep-still-misses.md).

## The problem

`function` had the sweep's worst ratio, 2.64. Besides its checks, every `compute` of a function started a node, committed a result in a temporary folder, read that back and removed it.

## Options

| Option | |
|---|---|
| Fewer checks | No. Journal 2003 has what they cost. |
| Run the comparison's fork and its new process at once | Not built. Two calls of `setup` could collide, and a side that fails shows no difference. |
| Children that stay up between questions | Not built. The function's process would no longer be fresh, which is what the checks assume. |
| Start the children while the input is read | Not built. Reading keeps all cores busy, so the imports would only move. |
| **The engine that answers from memory starts a node's kind of child** | Chosen. |

The layout in shared memory, the request, the three tries after a crash and the messages are now `TileCall`, which a node's owner uses too. The children's memory counts against the budget, and they end with their stage.

- **A function's failure is reported, and not left to a job.** Otherwise a timeout of an hour would be waited for twice. The first failure kills the other children.
- **With a cluster it stays a job,** however small the input. A function may take long on few bytes, and the operator decides who may run one.

## Measurements

On 0.9 GB and eight cores of an overloaded machine, alternately. These include the two small changes below.

| Seconds | As a job | From memory |
|---|---|---|
| A process's first call | 3.98, 3.79, 3.37 | 2.56, 2.44, 1.58 |
| Its second call | 3.71, 3.06, 3.11 | 2.27, 2.01, 1.75 |

- `Popen.wait` with a timeout looks every 50 ms, so I expected 50 ms from looking every 2 ms in the two trial processes. It was lost in the noise: 0.86, 0.86, 0.84 and 0.80 s before, and 0.88, 0.86, 0.85 and 0.78 after.
- Disassembling all pickled code for its imports took 64 of 680 ms under the profiler. Only code with an import is disassembled now. That was not timed by itself.

As a check, all 75 results that `test_user_functions.py` computes on a cluster were once computed from memory instead, and passed.

## The floor

Three Pythons start one after another: the trial's, the comparison's and a child. Each took 0.12 s to import NumPy and 0.05 to unpickle. The peer calls the function on threads that are running already.
So the target of 0.8 is out of reach on an input that the peer finishes in a second. [Journal 2133](2133-the-timings-of-release-0-7-0.md) has the request on a quiet machine.
