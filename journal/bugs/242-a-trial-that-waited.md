# 242: The trial run hung on a function's pool of workers

Subsystem: Users' functions

**How it showed.** A function that kept a pool blocked its trial until the timeout (d10), and a timeout of over 24 days was an OverflowError (d23).

**Cause.** The trial was awaited by reading its pipes, which the workers held open. `poll` takes no such timeout.

**Fix.** The trial writes to files, and has a process group that is killed when it ends, or when its client does. Only the process is awaited.

**Cost.** Up to 50 ms for each trial.

**Test.** `tests/functions/test_children.py`: `test_a_trial_ends_the_programs_that_the_function_leaves` and `test_a_timeout_may_be_infinite`.
