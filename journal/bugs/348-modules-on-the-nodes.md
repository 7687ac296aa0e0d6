# 348: A module's globals differed on the nodes

Subsystem: Users' functions

**How it showed.** `model.SCALE = 3; model.scale()` gave 2 (d08), and so did a setting that was read under `lru_cache` (d07).

**Cause.** cloudpickle gives a module's functions another dict than the module's own. It pickles a cached function by name, so the nodes imported it from disk.

**Fix.** The pickle makes an empty module first, and gives its dict to the functions. A cached function is sent by value, with an empty cache.

**Cost.** None.

**Test.** `test_a_module_and_its_functions_share_their_globals`.
