# 4640: The fixed costs of a study

Subsystem: Users' functions

Follows [4402](4402-the-fixed-costs-of-xclim-and-xsdba.md) and [4422](4422-a-node-imports-once-and-forks.md).

## The problem

We timed 29 studies beside xarray on Dask's threads, each in a fresh process, from its first line to values in memory, on archives of 0.3 to 1.4 GB.
The machine had three to four times as many running threads as cores, and a function's processes run at a lower priority. So only seconds of CPU mean anything here, and all are single runs.
The geometric mean was 0.58 of Dask's CPU. Most studies above 1 called a function, and their excess did not grow with the data.

| Study | Gridshift, s | Dask, s | The excess |
|---|---|---|---|
| xclim's heat waves | over 82 | 32 | Three imports in a row, and numba in each of 8 children |
| MetPy's equivalent potential temperature | 23 | 9 | Three imports in a row |
| SPI by hand | 23 | 17 | 24 calls of `apply_ufunc`, 4 trials, and 24 stages of one tile |
| From hybrid levels, column by column | 10 | 4 | Copies for each cell |

## What each change gains

| Change | Before | After |
|---|---|---|
| The search for edited places is repeated only if an object in the packages has changed, and distributions are listed without `glob` | 0.19 to 0.31 s for each further call | 0.12 s, and 0.25 s for one call of three |
| Equal trials are recognised. `marshal` notes which objects have a second reference, so the same code gave other bytes. | 2 trials in 5 equal calls | 1 |
| Requirements are read without parsing the metadata as an email | 86 ms for 118 distributions | 11 ms |
| A vectorized function without keywords is called directly | 12.6 µs for a column | 7.4 µs. NumPy's own loop takes 7.3. |
| The engine of `compute` starts its fork server when the trial starts | The import follows the trial | Both run side by side. It saves no CPU. |
| The trial imports without garbage collection, as that server does | | Not measured apart |
| A vectorized function of under 16,384 cells asks for blocks of 32 cells or more | 192 fits of a GEV were one tile, on one core | 9 tiles |

The early server is wasted if the request ends in a job. It is not started beside a `Client`, there is only one, and it ends after five idle minutes.
If a folder on Python's path changes in between, as when the trial makes its first `__pycache__`, the server refuses to fork and each child imports by itself.

## What we did not build

- **Skipping the search for edits in a repeated trial.** The user's code runs between two groups of a `map`, and could edit a package there.
- **Blocks sized by the trial's time.** The same request would get other tiles from day to day, and could not resume.
- **A cure for numba.** One kernel of xclim takes 9.3 s to compile for its two signatures, half of it for a comparison of strings and the text of an error. Children compile side by side, so on free cores the wait is Dask's own.
  The trial cannot pass its code on, for the reasons in 4422.
- **A trial in the user's process,** which would save the second import. So a study that Dask ends in about the time of its imports still loses.

One of 274,176 counts of marine heat wave days differed from Dask's. xarray in memory gave our number for that cell, in float32 and in float64.
