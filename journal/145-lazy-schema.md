# 145: `shape`, `coords` and `attrs` of a lazy array, and `compute`

Subsystem: The Python client and the command line

**Problem.** A lazy array showed as one line, and had no `shape`, `coords` or `attrs`. So `ds.time.dt.season` and
`np.cos(ds.lat)` could not be written, and masks and weights are made from those.

**Options.**

| | |
|---|---|
| Replay each call on a small xarray object in Python | Every operator would be written twice, and the two would disagree about calendars and attributes. Not built. |
| Print the bound graph's axes as JSON | Labels are there, but auxiliary coordinates, CF attributes and their decoding are not. Those too would be written twice. Not built. |
| Print the objects that claiming DEST would write | Chosen. It is 40 lines of Rust, and a new operator needs nothing. |

Python opens those objects from memory with the code that opens a real result, puts zeros of stride 0 in place of the data, and
shapes them as it shapes a result. `compute` takes the same path with real chunks. So the two cannot disagree, and 400 TB
are shown without being allocated.

**What it costs.** Each new lazy object that is asked opens the source's catalog again, and is planned. For thousands of
NetCDF files that is as slow as `plan`. A request that cannot be planned has no schema, and shows the refusal.

**Wrong guesses.** We took the result's attributes as they are, but `history` then named a job that had not run, so its last
line is dropped. Comparing schemas with xarray's showed that `assign` joined labels where xarray cuts the new variable to
the Dataset's. That is refused now.

**`compute` goes through a temporary result.** Sending values to the client would be a second data path, without commits or
budgets. Nodes of a cluster seldom share `/tmp`, so there the default is the current folder.
