# 340: The local cache served daily maxima with another `offset`

Subsystem: Caches and reuse

**How it showed.** With `--local-cache`, a daily maximum with `offset="18h"` got the hours of an earlier one with `"6h"` (h01). The wrong result then entered the result cache.

**Cause.** The key of a box was a hand-picked list, which said only whether there was a fold. All chunks of a shard or a NetCDF file have one version, so that did not tell either.
By reading, a chunk's key also dropped the last axis of a joined box, which says which operand it is of.

**Fix.** The key is made from the whole reader and the whole grid of inputs. Both are taken apart without `..`, and each field that is left out is named: the expressions, and which extreme is taken.

**Cost.** The local cache's format is 2, so it starts empty.

**Test.** `test_days_that_begin_at_another_hour`.
