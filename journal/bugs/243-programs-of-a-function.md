# 243: Programs that a function had started outlived the node

Subsystem: Users' functions

**How it showed.** After a timeout or a crash, a program that the function had started ran on for good, and the error lost its traceback (d11).

**Cause.** The node no longer killed a child's group once it had waited for the child, and the program held the child's output open.

**Fix.** The group is killed right after the wait, before the output is read.

**Cost.** None.

**Test.** `tests/functions/test_children.py`: `test_a_program_ends_with_the_child_that_started_it`.
