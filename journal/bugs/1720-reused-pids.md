# 1720: Tests took a reused pid for their own process

Subsystem: Tests, simulation and outside checks

## The problem

`test_nodes_leave_by_themselves_before_the_time_limit` failed in CI: Slurm's job had ended, but `gone(pids)` was false.

The logs show that the system was right. Both nodes left cleanly 27 s after they had started, and the job ended with status 0.
Slurm's daemons had pids near 12,800, and the nodes, 4 s later, near 20,700. At that rate the 32,768 pids wrap in under half a minute.
Threads take pids too, and `psutil.Process(pid)` accepts a thread's. So the pid very probably named another test's thread. Nothing recorded which.

**Wrong guesses:** that a failed `squeue` looks like no jobs (it raises), and that both nodes still ran (one pid is enough).

## Options

| | |
|---|---|
| Raise `pid_max`, or give the tests a pid namespace | Needs root, and hides the same mistake in the product. Not tried. |
| **Keep the pid with its start time** | `psutil.Process` does so in `is_running` and `kill`. Chosen. |

## The same mistake elsewhere

- `gridshift down` polled a bare pid, and so could say that a stopped node had not stopped. It now notes the start time first. No test forces that.
- Three cleanups in tests sent SIGKILL to a pid or group that could have been reaped. One, in `test_silence.py`, did so in every run, 30 s after the node's start.
  A signal to a thread's id kills its process. That would explain the client that was once killed in `test_hundreds_of_clients…`, but is not proven.
- A function's process group is killed just after its leader is reaped. The id would have to become another group's in that moment. This stays.

## Other races

- A dead coordinator's port was given to another cluster's node, and to a web server. The job and its client went on both times.
- 1,367 tests of faults, deployment, resources and security passed or failed as expected, at a load of 130 to 185 on 24 cores.
- 983 of them ran again with a preloaded library that stalls one in a hundred of the engine's I/O calls for up to 0.3 s, and with random pauses in the tests.
  Two failed, each because one request to Azurite got no answer for 30 s. Why is not known; the machine's disk was overloaded at about that time.
- The kernel ends a file lease 45 s after a reader has asked, so `Held` is a hidden time limit.
