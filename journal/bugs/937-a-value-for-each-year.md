# 937: A function that is given a value for each year was refused

Subsystem: NetCDF results

Status: superseded by [1080](../1080-recipe-of-a-netcdf-series.md)

**How it showed.** Loops under one pattern were refused whose function got the year as a `pd.Period`, or the lengths of its months as an array ([930](930-what-a-function-is-given.md)). So are those that give it the year's CO2 or its number in the loop.

**Cause.** Neither type was searched for what belongs to the period.

**Fix.** Both are. The other loops stay refused: `co2=411` and then `co2=412`, or `index=2` and then `index=3`, are the very requests of `factor=2` and then `factor=3`. A warning would let those through too.
The refusal now says what passes: the table of all years' values, from which the function chooses.

**Cost.** None.

**Tests.** `test_a_function_may_be_given_what_belongs_to_its_year` and `test_a_value_for_each_year_is_accepted_in_a_table`.
