# 3862: A copy dropped its variables of text

Subsystem: Zarr, codecs and CF conventions

**Problem.** A catalog had two kinds of arrays that it could not process. A *faulty* one refused a request for all variables. One that *held no numbers* was left out, with a warning in Python and none on the command line. So a copy of stations lacked their names, and reported success.

| Option | |
|---|---|
| Carry text as a coordinate | Not built. It changes the Dataset's structure, and a reduction along its dimension still needs a rule. |
| Refuse every request for all variables | Refuses `ds.mean("time")` of any file with a time stamp as text, as CESM's have, though xarray drops that too. |
| **Refuse, unless the request drops the text in xarray too** | Chosen. |

There is now one kind. The catalog records the dimensions of text, and a sum, mean, variance or quantile along one of them drops it. A count or an extreme does not, since xarray has those for text. Complex numbers and compound types are never dropped. Python follows the dimensions through `rename` and `drop_dims`. After any other change of them it refuses, which `drop_vars` settles.

**What else a copy loses** was tried with ten kinds of content, from Zarr and NetCDF, on the command line and with `compute`. Scalars, dates, durations, booleans, grid mappings, coordinates of text and attributes all arrive. An empty variable is refused in Python, and left out with a warning on the command line. These are still left out:

| | Why it is not refused |
|---|---|
| Groups below the source | A source is one group, as in `xarray.open_dataset`. |
| A coordinate along a dimension that no variable has | xarray's `drop_vars` leaves such coordinates in many sound stores, and no argument could settle it. A result has no place for one yet. |
| Bounds, in `compute` only | A stored result has them. |
