# 4020: All outputs of one call are one operator

Subsystem: Users' functions

Follows [3884](3884-one-call-of-a-function-is-in-one-stage.md).

## The problem

A function returned a noisy series and its mean. The stored mean was not the mean of the stored series. The outputs of an operator all keep the same dimensions, so the client made one operator for each kind of output, and each called the function anew.
A seed was no sure remedy: generators start from a block's place, and two operators may get other tiles.

## Options

| Option | Verdict |
|---|---|
| Refuse, unless the user says that the function is not random | It refuses every detrending that returns residuals and a slope. Not built. |
| Call the function twice on each block, and compare | Four calls for each block instead of two. Not built. |
| Repeat the reduced outputs along the kept dimension, and select one element afterwards | A histogram of 100 bins would be held 100 times as large as the input. Not built. |
| **Plan a dimension that only some outputs keep as reduced, and then made anew** | Chosen. The engine could already do that for `exclude_dims`, so only the client changes. |

We feared for the labels, since a new dimension has them in the plan, and 45 years of hours do not fit there. So the new dimension has none, and a `relabel` takes all coordinates along it from the arguments, with their bounds and calendar.

The input is now read once, and not once for each kind. Ten years of hours on 200 cells took 5.7 s for both outputs, against 6.0 s, and 1.8 s for the reduced one alone, against 1.3 s. Those are single runs of a debug build on an overloaded machine. Tiles and stored chunks were the same.

## What stays

If the input of `map_blocks` is cut along a dimension, an output that keeps it and one that lacks it cannot come from the same blocks. After `chunk` the second is refused. With the Dask chunks of an xarray source it gets the whole dimension in a call of its own, where xarray would take it from one of several calls.
