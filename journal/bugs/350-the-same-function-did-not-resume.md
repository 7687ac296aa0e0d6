# 350: An unchanged function did not resume

Subsystem: Users' functions

Status: partly superseded by [1100](../1100-a-functions-version-is-declared.md)

**How it showed.** A script with `from scipy.stats import gamma`, or a set of Enum members, was another request in each process (d09). So was `map_blocks` after the advice to give `memory` (d16).

**Cause.** A distribution holds NumPy's global random state. A set's members were hashed in the set's order, which matters if they refer to each other. With `memory`, `map_blocks` skipped the trial that sets its type.

**Fix.** The process's generators are hashed and sent by name. Each member of a set is hashed as if it came first. `map_blocks` skips the trial only if `dtype` is given too.

**Cost.** That trial.

**Test.** `test_a_function_that_uses_a_distribution_of_scipy_resumes`, `test_map_blocks_resumes_with_more_memory`.
