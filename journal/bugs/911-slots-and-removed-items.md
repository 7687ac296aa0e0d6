# 911: Settings in `__slots__` and removed items did not reach the nodes

Subsystem: Users' functions

Status: superseded by [1101](../1101-settings-and-environment-of-a-function.md)

**How it showed.** After `model.config.k = 3` on an object with `__slots__`, or `del model.OWN["k"]`, the nodes computed with the package's defaults.

**Cause.** Only an object's `__dict__` was read, and only what this Python has was compared with a fresh one.

**Fix.** Slots count as attributes. An item that a fresh process has in a public dict, and this one lacks, is removed on the nodes for the call.

**Still open.** A dict from which its own module removes items may be work that the nodes have yet to do, so it stays whole. So does a private one.

**Cost.** None.

**Tests.** `test_a_setting_of_an_installed_package_reaches_the_nodes` and `test_what_a_package_has_taken_from_its_own_dict_is_there_on_the_nodes`.
