# 932: Settings in closures or compiled code are found by comparing results

Subsystem: Users' functions

Status: partly superseded by [1101](../1101-settings-and-environment-of-a-function.md)

**How it showed.** After a setter that keeps its value in a closure, a private attribute or compiled code, or after `del model._TABLE["k"]`, the nodes computed with the defaults ([721](../721-settings-of-installed-packages.md), [911](911-slots-and-removed-items.md)).

**Cause.** Inspection cannot see compiled state, and cannot tell a private setting from a package's half-done work.

**Fix.** A function that names a loaded package, other than the usual ones, is called on four small samples in a new process and in a fork of the user's. If the results differ, both sides run again, 8 calls each in two more processes,
one of them with the user's number of threads. Only a steady difference counts, so random numbers, the time and rounding do not.
Then all changed data of its packages is sent, closures and private attributes too, and the calls are compared again. If they still differ, the function is refused.

**Cost.** One more process and a fork for such a function, even if its memory and type are given. With a hidden setting, five more of each.

**Still open.** A hidden setting that changes no sample, or a function that is random, or fails or hangs on the samples. To be sure, every block would have to be computed in the user's process too.

**Tests.** `test_a_setting_of_an_installed_package_reaches_the_nodes`, `test_a_setting_in_compiled_code_refuses_the_function` and `test_a_function_whose_numbers_vary_is_not_refused`.
`test_a_hidden_setting_that_counts_only_for_some_blocks_is_noticed` is expected to fail.
