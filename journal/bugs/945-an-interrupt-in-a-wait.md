# 945: Ctrl-C in a wait could deadlock Python

Subsystem: The Python client and the command line

**How it showed.** On a busy machine, `test_an_interrupt_in_python_withdraws_only_its_own_request` hung once. The job was cancelled and the command had ended, but two threads of Python waited for one lock.

**The cause.** `threading.Event.wait` takes its lock in Python code. A KeyboardInterrupt just after that leaves the lock held. The handler then waited for the same event, and the thread that follows the command could not set it.

**The fix.** A command's two events are a flag and a plain lock. A waiter looks at the flag first, and whoever sets it takes no lock.

**The cost.** A waiting thread wakes once a second.

**The test.** `test_an_interrupt_at_any_step_of_a_wait_leaves_the_report_within_reach`.
