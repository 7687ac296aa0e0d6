# 239: A coordinate that a function changed kept its old value

Subsystem: Users' functions

**How it showed.** Wind that `map_blocks` took to `height=100` was stored with `height=10` (d13).

**Cause.** The engine copies every such coordinate from the source, and nobody looked at the function's.

**Fix.** A changed scalar is refused when the template is inferred. Every block's coordinates are also compared on the nodes, and a change fails the job. Storing the new values would need a plan that carries coordinates.

**Cost.** Such a function must leave the coordinate to its caller.

**Test.** `tests/api/test_user_functions.py`: `test_a_coordinate_that_a_function_changes_does_not_keep_its_old_value`.
