# 307: A GRIB variable was labelled with another variable's level

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Status: partly superseded by [1020](../1020-one-schema-for-each-array-in-the-planner.md)

**How it showed.** After a selection of 850 hPa, a field of 500 hPa was in the result under that label (e03). Times, steps and members had the same
fault.

**Cause.** Another variable's dimension replaced the scalar coordinate of its name.

**Fix.** The scalar becomes an attribute, and a result that selects one other label of the dimension is refused. Refusing the two variables together
would have refused their means over time, and the level that they share. Giving the variable the dimension would have changed its shape with the
request.

**Cost.** Such variables need a request each.

**Test.** `test_a_variable_never_gets_the_label_of_another`.
