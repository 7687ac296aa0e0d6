# 892: Packages' settings were missed, and other state was taken for a setting

Subsystem: Users' functions

Status: superseded by [1101](../1101-settings-and-environment-of-a-function.md)

**How it showed.** The rules of [721](../721-settings-of-installed-packages.md) erred both ways.

- They missed a date with the same digits, a list in another order, a name with `memory`, a setter that converts its argument, a large array, a table of pandas, and a dict in a list.
- They sent a flag such as `initialized` without the table that it stands for, so a package that 0.5.0 had run rightly gave other numbers.
- They refused every function that uses zarr, once the user's Python had, for the thread in a list of zarr's.
- A loop's variable in ecCodes changed the fingerprint now and then.

**Fix.** Another order is told by items, and not by characters. Arrays and tables have a checksum. The functions that assign a global are looked for in all of a module's code, so decorated ones count.
A flag that says that a module is ready goes only with another setting of that module. A list that cannot be pickled is no setting, nor is anything inside a loop's variable.

**Cost.** A changed array that is too large to send refuses the function.

**Still open.** What 721 names. For slots and removed items, see [911](911-slots-and-removed-items.md).

**Test.** `test_a_setting_of_an_installed_package_reaches_the_nodes`, `test_a_package_that_has_started_up_here_does_so_on_the_nodes` and `test_a_function_may_use_zarr_after_this_python_has`.
