# 269: Operations on a Dataset whose variables have different labels

Subsystem: The Python client and the command line

**How it showed** (c06, c18). `ffill`, `fillna` and `isnull` of monthly beside daily values saw each variable's own labels. A step along `year` also
changed a variable along `time`.

**The cause.** xarray joins the labels when a Dataset is made, and a job joined them at its end. The years of a `groupby` are `time` to the engine.

**The fix.** A Dataset has its variables in two forms. A job stores them as they were given. Every further step gets them through one property, which
reindexes each to the joined labels, and numbers the years if `time` would be ambiguous. Refusing was the other choice, but it would have refused
`mean` and others that were right.

**The cost.** The first step on such a Dataset asks the engine for its labels. After the join, a monthly variable is as long as the daily one.

**The test.** `test_steps_on_a_dataset_see_the_joined_labels`, `test_a_step_along_year_leaves_a_variable_along_time_as_it_is`.
