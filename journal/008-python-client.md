# 008: Python runs the engine as a subprocess, not as an extension module

Subsystem: The Python client and the command line

## The problem

Users think in xarray, and a request must be validated and planned in one place. Whatever the client
starts has to go away when Python does, even by SIGKILL.

## A subprocess, not an extension module

An extension module would put the engine's threads and aborts inside a notebook's kernel, and be a
second way into the engine, to be tested separately. It was not built. The client runs the binary
with `--json`, and holds its stdin open: the kernel closes that pipe however Python ends, and
`--exit-with-stdin` then cancels the job and stops the nodes. Cancelling is the same close. The
command has its own session, so that Ctrl-C reaches Python alone. `submit` to a cluster detaches
instead, since a job that was handed over should outlive a laptop. One gap: a child that Python
forks without exec inherits the pipe, and keeps the job alive as long as it lives.

## Matching xarray

We guessed that `quantile` is always the first dimension. Asked directly, xarray 2026.9 without
flox gives, for a source of (lat, time, lon):

| | `quantile([..], "time")` | `resample().quantile([..])` | `resample().mean()` |
|---|---|---|---|
| DataArray | quantile, lat, lon | lat, time, lon, quantile | lat, time, lon |
| Dataset | quantile, lat, lon | time, quantile, lat, lon | time, lat, lon |

So the order depends on the spelling, as does dropping a dimension of which one label was
selected. The engine stores one form, and `conform.py` reshapes what `to_zarr` returns.
`gridshift.open` knows no spelling, and gives the stored form. The tests say each request once, as a
function that is applied to both libraries.

Deliberate differences: a quantile keeps scalar coordinates, which xarray's drops; a count has its
own attributes, not units of kelvin; a variance has squared units; reductions are float64.

A second reader later gave some 70 spellings to both libraries. One gave another answer without a
word: a `datetime.date` ended a slice with its whole day, and not at its midnight. Reading the code
found a second: the `label` and `closed` of a `TimeResampler` were ignored. `skipna=False`, `ddof=1` and
"YE" could be made up in Python from the count, but what is returned would then differ from what is
stored. They are refused, with the way to get them.

## Rectilinear grids on zarr 3.1

zarr 3.1, the last for Python 3.11, cannot even open a group whose consolidated metadata holds a
rectilinear grid. Requiring Python 3.12 for one layout, or decoding chunks ourselves, were the
obvious options. Neither is needed: chunk i, of length n, has the same key and bytes as chunk i of a
regular grid with step n. `stored.py` opens one regular view for each distinct length, and joins
them with the same patchwork that joins groups.

## Absent or NaN

With `partial=True` each variable has a lazy `NAME_present`, from one listing taken at opening.
Published chunks never change, so True stays true while the job goes on.

## Found on the way

`t2m.resample(time="YS").max()` with no `chunk`, on 1500 x 3000, was refused: it asked for 176,341 MiB
of memory. The planner made tiles smaller by itself only for quantiles, so this one was a year of
the whole globe. It now does so for every reduction, and the request runs on a node of 512 MiB.
