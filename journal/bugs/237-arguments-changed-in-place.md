# 237: An argument that was changed in place reached later blocks

Subsystem: Users' functions

**How it showed.** After `days /= 365`, trends of 1.0 came out as 370, 1e5 and up to 1e15, by tile (d12).

**Cause.** A child keeps the unpickled arguments for the whole job, and copied only those that have dimensions.

**Fix.** Every call gets a copy of all other arguments and keywords, also of those in a `functools.partial`, and so does the call that infers a template. With `vectorize`, each cell gets its own keywords.
For globals, closures and random generators, see journal 621.

**Cost.** One copy of those arguments for each call.

**Test.** `tests/api/test_user_functions.py`: `test_an_argument_that_is_changed_in_place_reaches_no_other_block`.
