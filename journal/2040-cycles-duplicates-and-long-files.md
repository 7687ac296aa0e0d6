# 2040: Cycles of imports, duplicates and long files

Subsystem: Code structure, packaging and documents

Kind: measurement

**The problem.** The source had grown by 37,000 lines since 0.6.0. Four cycles of imports between files were left, several files had passed 500 lines,
and about 150 pairs of places shared six lines or more. Our guess was that much of the growth was repetition. **That was wrong.**

## Cycles

None is left. In each, one small definition stood in the file of its main user.

| Cycle | What moved |
|---|---|
| Zarr's documents, format 2 and withheld documents | The `MetadataFormat`, which needs all three, to `format.rs` |
| The commit's client, records and ownership | `ExpectedObject` to a file of its own, and `verify_metadata` to `verify.rs` |
| The simulated source, its store and the world | Two names, to `locations.rs` |
| A formula and three of its variants | Drawing and evaluating, each to a file in `formula/` |

## Long files

A request's description left `computation.py` for `request.py`, accepting a job left `submit.rs` for `accept.rs`, and cutting axes left `build.rs` for `cut.rs`.
Comparing contents left `claim.rs` for `same_contents.rs`, and a deletion's steps left `delete.rs` for `deleter.rs`.
`logical/operator.rs` stays whole: it only declares the plan's format.

## Duplicates

Three searches ran: for six equal lines, for three equal statements, and for functions that share many triples of words. Together they found about 60 lines of logic that was written twice.
Those were merged: an owner's costs for the parts of a block, three steps of drawing a formula, and the options of two benchmarks.

| What stays | Why |
|---|---|
| A trait method's signature, in each implementation: about 50 of the 60 equal pairs in the source | The language requires it. |
| Lists of constants, fields and variants that only have the same shape: over 300 pairs | They share no logic. |
| The simulation's own quantile, and its own Zarr documents | An oracle must not share the engine's code. |
| The array documents of GRIB and of the synthetic source | They differ in a field, and a request's descriptor holds that text. |
| Fetching for a concatenation, and for a map | One takes the largest of its parts' needs, and the other their sum. Only four lines are alike. |
| The refusal of an old result, in Rust and in Python | Only Python sees the files behind an xarray object. |
| Setting up a test | A test should be readable by itself. |

## Dead code

No public item of a crate, private name of the package or dependency was unused. Eight `#[serde(default)]`s served only the messages of older versions, which are refused anyway, and are gone.
All else that names an old release recognises its results, its saved plans or its open jobs, in order to open or to refuse them.

So the growth is features, and tidying did not shrink the source. Only removing a feature would.

## Comments

About 100 comments began with "The same", "It" or "Those", and could not be read without their neighbour. They now name their subject, and so do about 120 closures and comprehensions that called their variable `it`.

## A known issue that is a limit

An unfinished array of booleans or unmasked integers is hidden from xarray. Zarr has no way to show its absent chunks but as data, so no fix exists, and the line has moved to the limits.
Its expected failure is now a test that xarray finds nothing, and that `gridshift.open(partial=True)` reads what is committed.
