# 261: Arithmetic on the constants of `--expr` had the wrong type

Subsystem: Reductions, expressions and climate indices

**How it showed** (c07). `--expr 'pr >= 1/86400'` left out the days of exactly 1 mm, and `x * 10**-3` failed the job.

**The cause.** The parser made a call of NumPy's function of two constants, whose result is a float64 or an int64. Python's is a plain number, which
takes the array's type.

**The fix.** `Expr::operator` folds an operator of constants by Python's rules. A result that is not finite, as of `1/0`, is refused. Named functions
such as `sqrt(2)` stay NumPy's, as in Python.

**The cost.** A formula with such constants has another `history`.

**The test.** `test_arithmetic_on_the_constants_of_a_formula_is_pythons`.
