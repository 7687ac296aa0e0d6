# 349: The nodes ran other versions of a function's packages

Subsystem: Users' functions

**How it showed.** With an older package on the nodes the answer was that version's, and it stayed after their upgrade (d17).

**Cause.** Only Python's own version was compared.

**Fix.** The pickle begins with a check of each package that the function names: its version, or without one the hash of its Python files. What those packages require is not compared.

**Cost.** Such a job fails, even if both versions would have given the same numbers.

**Test.** `test_nodes_with_another_version_of_a_package_do_not_run_the_function`.
