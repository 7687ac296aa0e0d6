# 241: A process that a function had forked returned results to the node

Subsystem: Users' functions

**How it showed.** If a process that the function had forked returned, tiles got each other's values. If it called `sys.exit(0)`, the job failed (d21).

**Cause.** It went on in the child's own loop, with the child's socket and shared memory.

**Fix.** A process with another id exits as soon as it leaves the function, before it stores anything. The trial does the same.

**Cost.** None.

**Test.** `tests/functions/test_children.py`: `test_a_forked_process_does_not_answer_the_node`.
