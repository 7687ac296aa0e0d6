# 822: The fingerprint missed code loaded by `eval`

Subsystem: Users' functions

Status: superseded by [1100](../1100-a-functions-version-is-declared.md)

**How it showed.** A second reader saw that a function which reaches a module through `eval`, `pydoc.locate` or `sys.modules` kept its fingerprint when that module was edited. So the old result was returned.

**Cause.** The list of ways to load code by a hidden name lacked these three.

**Fix.** They count as such, but not methods of the same names, such as a model's `eval`.

**Cost.** A function that uses one of them never resumes.

**Tests.** `test_a_function_that_cannot_be_shown_to_be_the_same_does_not_resume`, `test_only_the_real_ways_to_load_code_make_a_function_differ_from_itself`.
