# 621: Globals and random generators between the calls of a function

Subsystem: Users' functions

**How it showed.** A global array that a function divided in place reached later blocks. Python 3.11 hid a caught `MemoryError` of `bytes` or a list. And since journal 237, a random
generator among the keywords gave every cell the same numbers.

**Fix.** A child keeps checksums of the arrays of numbers in the pickle, and unpickles the function again if one has changed. Restoring the array alone would break a table that is filled
on first use. Generators are not copied. Python 3.11 keeps 16 dropped `MemoryError`s for reuse: the child takes them all before a call, and looks whether one is there afterwards.
Tracing would slow every function.

**Cost.** One CRC of those arrays for each call. A function that uses a global array as a buffer is unpickled for each block.

**Test.** `test_an_argument_that_is_changed_in_place_reaches_no_other_block`, `test_a_random_generator_gives_each_cell_other_numbers`, and
`test_a_function_that_catches_a_lack_of_memory_gets_smaller_blocks`.

**A bug of the fix.** Unpickling again reset the function's random generators, so blocks drew the same numbers. Their state is now carried over
(`test_a_random_generator_goes_on_when_a_function_has_changed_its_buffer`).
