# 1080: The planner's recipe, or `series=`, decides which NetCDF files form a series

Subsystem: NetCDF results

Status: partly superseded by [1200](1200-baseline-values-in-a-netcdf-series.md)

**Problem.** Files under one `NAME_{year}.nc` are joined by `open_mfdataset`, so they must be one computation. 0.6.0 decided that with 431 lines of Python
(`identity.py`, `sources.py`) and `udf/method.py`. They analysed the plan a second time, knew CMIP's attribute names, compared samples of two sources, and took any whole
number near the year for a date. It still joined a baseline that had grown, if a function or one long period took it, and two models without names. It also
refused a loop with a CO2 value for each year, with no way to say that this was meant.

**Options.** Only the last was built (981554b1).

| | |
|---|---|
| Add functions to the Python analyser | One more rule for one more counterexample. |
| Compare `Task::recipe` or `PhysicalPlan::identity` | They hold positions, chunks and tiles, so two years never agree. |
| Plan the recorded request and the new one for the same period | Somebody must say which selection is "the period", which is the same analysis. The old source may be gone or have grown, and a plan can hold 6 MB. |
| Require `series=` always | Breaks the plain yearly loop. |
| Hash the bound plan with its time axis left free | Chosen: `crates/plan/src/bound/recipe.rs`. |

**The recipe** is a Merkle hash of the operators, with the source's name and all labels other than time. Selections along time are left out. An operator that combines times
hashes the times that it gets, and that is the default for any operator, so a new one errs towards refusal. A function without `version=` gives no recipe.

Three cases needed more:

- `year - year.mean("time")` for 2019 is also `year - mean of 2019`. Only the next year tells which was meant, so a file records both hashes, and one in common is enough.
- The maximum of each summer and that of each winter have the same operators and the same labels. So a period that loses steps to a selection hashes the days and hours that are kept. 0.6.0 joined these.
- My first version hashed only the labels of a baseline, and missed `resample(time="100YS").mean()`: the label stays while the period fills. It now hashes the periods' lengths too.

**`series=`** overrides the recipe in both directions: equal names join, and different names do not. A recipe also serves as a name, and the refusal prints it, so a series
that was begun without a name can be continued from another source. Files that record nothing (0.6.0's, another program's, edited ones) have the name `unknown`.
Accepting any name for those was weighed: a script for another model would then join them silently.

**What now needs `series=`:** a source for each year, an array of weights or a mask that is made for each year, `map_blocks` of each year, a function without a version,
and a running sum or a function along the whole time axis of a source that has grown.

**What is not seen:** other values under the same source name and labels, as after a correction of the base period. Hashing the versions of a baseline's inputs would mean
a request for each of its chunks whenever a year is added, and would refuse after every copy of the archive.

Supersedes 244, 661, 871, 930, 931, 964, 973 and 997.
