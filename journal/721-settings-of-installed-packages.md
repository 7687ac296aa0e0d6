# 721: Sending the settings of installed packages to the nodes

Subsystem: Users' functions

Status: superseded by [1101](1101-settings-and-environment-of-a-function.md)

**How it showed.** After `xclim.set_options(check_missing="pct")` a function gave NaN on the nodes, and numbers in the user's Python.

**Cause.** The nodes import an installed package afresh.

**Fix.** A new process imports the loaded modules of the packages that the function names or those require, and the two states are compared: globals, items of dicts, context variables and public attributes. What differs is set around each call on the nodes, and is part of the fingerprint.
A package also changes its own state, and sending a flag such as `_is_ready` would break it. So a private global counts only if no function of its module assigns it, or a setter does; new items count only under a public name; and what two new processes disagree about, or a loop has left behind, never counts.
Comparing the trial with a call in the user's process was the other option. It could only refuse, it would run the function where a crash ends the session, and a random sample has no gaps for `check_missing` to act on.

**Cost.** One process for each set of loaded modules, and a second if there is a setting. Each takes as long as the imports: about 5 s with xclim on a busy machine.

**Still open.** State in closures, in compiled code, in private attributes of objects, and in the standard library cannot be seen this way. See [932](bugs/932-settings-found-by-behaviour.md).

**Test.** `test_a_setting_of_an_installed_package_reaches_the_nodes`, `test_what_a_package_keeps_for_itself_is_no_setting`, `test_the_options_of_xclim_reach_the_nodes` and `test_a_function_has_the_options_of_xarray_and_numpy`.
