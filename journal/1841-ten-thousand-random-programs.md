# 1841: Ten thousand random programs

Subsystem: Tests, simulation and outside checks

Kind: measurement

## The problem

[Journal 1604](1604-random-programs-after-combining.md) left one difference from xarray in 300 programs. The aim is none in 10,000.

## The search

A program takes 1.2 s on a busy machine, mostly for its job. Nearly all differences arise in planning, so the search ran about 23,000 programs from memory alone, at 0.3 s each, and 2,800 by all routes.

| Ours, and mended | Cause |
|---|---|
| **`resample(...).any().expand_dims(...)` gave True in an empty period** | The derivation forgot that its booleans may be missing. |
| `array - dataset` had the array's order of labels | In xarray the Dataset does the work. |
| `align` gave no labels to an array without any, nor a wider type to equal ones | Only labels that differed were looked at. This was the float32 of `combine_first`. |
| `broadcast_like` left out a Dataset's own dimensions | It expanded the Dataset, and not each variable. |
| A Dataset kept coordinates that xarray drops, in four programs | Each variable had its own version of them. |
| A concatenation lost a later part's coordinates | Dimensions without labels took the rule of `diff`. |
| A new dimension was taken for an earlier stack of its name | The search for the stack went past the step that made it. |

By hand we also found that a float32 region minus its float64 global grid kept only the rows that are exact in both, as xarray does. That is now refused, as it was for grids of one size.

xarray's own faults are in the reference, and the comparison now corrects them. The worst: `groupby("lon")` sorts unique labels, and leaves the other coordinates in their old order.

## The result

Seeds 70000 to 70401, by all routes: **10,026 programs, 275 refused (2.7%), and 9 differences.** 17 more failed on a large integer, as documented. So the aim is missed.

| Seed | Difference | Whose |
|---|---|---|
| 70313, 70332, 70353 | A Dataset's variable without dimensions is not reduced. It stays boolean, gets no `quantile`, and ignores `min_count`. | Ours |
| 70312 | Padded booleans are computed in float32, and by xarray as objects. | Ours |
| 70127 | Grouped `fillna` of a Dataset keeps a conflicting coordinate. | Ours |
| 70343 | A coordinate's axes have another order, which xarray's `concat` takes for a difference. | Ours |
| 70283 | The square root of a rounding error of 1e-15 | xarray's |
| 70005, 70150 | The model of `regions` changed a type, and the order of a coordinate's axes. | The test's, since mended |

The search also left the last bit of a float32 coordinate that is coarsened along two axes at once. The old difference in weighted `cov` was not reproduced.

## Wrong guesses

- I made `Dataset.weighted` keep a scalar coordinate that conflicts with the weights', as xarray does. A test forbids that, so it is declared.
- The last run was started three times. `gridshift.open(decode_cf=False)` failed, and I reverted the wrong line. It had only ever worked after something else had made xarray load its plugins.
