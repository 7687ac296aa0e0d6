# 524: The fingerprint missed modules loaded by `import_module`

Subsystem: Users' functions

Status: superseded by [1100](../1100-a-functions-version-is-declared.md)

**How it showed.** After `from importlib import import_module as load`, a change to the loaded module left the fingerprint as it was. So it did with `runpy`, `pkgutil.resolve_name` and `exec`.

**Cause.** Three names were looked for, and only in the bytecode.

**Fix.** The list is longer, and is also held against every function that the walk meets.

**Cost.** Such functions never resume.

**Test.** `test_a_function_that_cannot_be_shown_to_be_the_same_does_not_resume`.
