# 108: A newcomer adds `cumsum` and `rolling`, to test the design and the guide

Subsystem: Code structure, packaging and documents

Kind: measurement

To test the design and [the guide](../docs/extending.md), an engineer who had only the repository added two operations.

## What it took

| | `cumsum` | `rolling` |
|---|---|---|
| `reduce` | `ops/series.rs` | `ops/rolling.rs` (new), `ops/series.rs`, `ops/mod.rs`, `superaccumulator/mod.rs` (one `pub`) |
| `plan` | `bound/series.rs` (one line) | `bound/series.rs` (one line), `physical/explain.rs` (two) |
| Python | `dataset.py` | `dataset.py`, `variable.py`, `reductions.py`, `__init__.py` |
| Tests and reference | `test_series.py`, `reference.md` | The same, and `test_expressions.py` |
| Versions | Two constants, five snapshots | The same |
| Files | 12, of which 7 for versions | 20, of which 7 for versions |

The design held. Neither needed a change to lowering, the shuffle or the scheduler. Selections and chains such as
`resample().sum().rolling().sum().resample().max()` gave xarray's answers at the first try.

## Choices

- **`cumsum` adds floats in order,** in float64. That gives NumPy's bits, on any number of nodes. An exact sum would have differed from xarray's.
  Integers and booleans give 64-bit integers, as in xarray.
- **`rolling` is a function of `series`, and not an operator.** An operator that gave each tile an overlap with its neighbours could keep
  time in chunks and push selections down. But it would need overlapping tiles in the planner and the shuffle.
- **Rolling sums are exact.** A running float sum keeps the rounding error of values that have left the window. Summing each window afresh
  takes time in proportion to its length. A superaccumulator can subtract, so it has neither fault. Infinities are counted beside it.

## Stumbles

| Stumble | Change |
|---|---|
| The guide said that a function of `series` is a keyword, an arm and a method. It also needs two versions raised, which only the steps for an operator said, without their files. | A section for each. |
| The guide's command for the snapshots stops at the first of four crates, since rewriting one is a failure. | It has `--no-fail-fast`. |
| A keyword cannot have parameters, and a function could not state its own memory or refuse a request. | `SeriesFunction` is an ordinary enum, with `work_bytes` and `check`. |
| The tile operation wrote only floats. It also ran on the padding, "which is missing". A `cumsum` of that is 0, and `Operation` demands the fill value. | It writes integers too, and skips the padding. |
| 64-bit integers were refused only if read straight from the source. Computed ones were rounded in silence, by `ffill` too. | The job fails at 2^53. |
| "A map that only decodes" is also what refuses dates, with a message about a map. | The comment, the message and the reference say so. |
| `NodeKind::Window` was a selection, and had nothing to do with windows. | It is `Slice`. |
| `Derivation::Series` said that the result "is the same quantity". It only keeps the attributes. | The comment. |
| `x.isel(time=3).ffill("time")` was accepted, though `time` is a scalar by then. A `rolling` would have given NaN. | Refused. |
| The guide named a file that had moved. It also said that `cov` is refused, and the reference that a reduction comes last. | Corrected, the last two by another change. |
| A test compared with `xarray_array.chunk(...).cumsum(...)`, which Dask adds in another order. It looked like a fault of the engine. | A warning in the guide. |

## Left as it is

- **The default tiles of a long series are poor.** For a `cumsum` of 45 years of hours on 300 x 600 cells, the planner picks tiles of 1 x 2 cells,
  and asks for 55 GB on a node. With `.chunk(lat=10, lon=10)` it asks for 4 GB. The reference now says to set the lengths.
- A series along time is one sub-shuffle, so it is not committed year by year.
- `plan` accepts a series of dates. Only `run` refuses it, when it derives the attributes.
- One version covers the messages of four crates, so three snapshots change only in their first line.
- `cumsum` has no `skipna`, and variables of 64-bit integers are still refused. Rolling extremes of small integers count as float64, where xarray has float32.
- The simulation's formulas have only `ffill`. The speed of neither operation was measured.
