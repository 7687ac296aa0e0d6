# 3483: The command line could not regrid a grid with a short coarser part

Subsystem: Reductions, expressions and climate indices

**Found by** the second reading of [3052](3052-lone-rows-or-a-coarser-part.md).

**How it showed.** `--regrid` asked for an argument that only Python had.

**Fix.** `--regrid-long-steps cells|gaps` is that argument.

**Test.** `test_the_command_line_can_say_what_long_steps_are`.
