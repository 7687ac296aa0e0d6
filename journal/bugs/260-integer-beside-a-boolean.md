# 260: An integer times a boolean gave a boolean

Subsystem: Reductions, expressions and climate indices

**How it showed** (c01). `100 * (t > 300)` was boolean, so a percentage came out 100 times too small.

**The cause.** `Type::promote` took the right operand's type wherever the left was a Python integer, even if that was `bool`.

**The fix.** `bool` gives way to every type, and only then a Python integer. A unit test checks that the order never matters.

**The cost.** None.

**The test.** `test_an_integer_to_the_left_of_a_boolean_gives_integers`, and the whole table in `test_type_table.py`.
