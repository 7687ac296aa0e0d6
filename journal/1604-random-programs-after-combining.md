# 1604: Random programs, with concatenation and alignment

Subsystem: Tests, simulation and outside checks

Kind: measurement

The aim is 10,000 programs from new seeds with no undeclared difference from xarray, and fewer than 5% refused. At 0.6.0, 12% were refused.
Each batch had new seeds, and ran after the fixes for the one before. The generator grew between them, so the shares are not of one population.

| Batch | Programs | Refused | Differences |
|---|---|---|---|
| 1 | 1,775 | 88 (5.0%) | 6 |
| 2 | 2,125 | 77 (3.6%) | 10 |
| 3 | 2,574 | 75 (2.9%) | 7 |

**The share of refusals is met, and the rest is not.** No value was wrong, but about one program in 300 still differed: mostly in a coordinate that was kept or dropped, else in a type or an order. One ended in a traceback.
That rate did not fall from batch to batch, so more such differences are to be expected.

The generator leaves out three things in which the two differ: `broadcast_like` and `combine_first` between a Dataset and an array, indexers whose dimensions are named as those that they pick from, and a taken name for the dimension of `to_dataarray`.

| Refused in the last batch | About |
|---|---|
| Computing with dates, as those of `idxmax` | 15 |
| Padded blocks and windows that do not skip missing values | 13 |
| A constant `pad` along time, whose labels would be NaT | 8 |
| Operands with other labels in `cov`, `dot`, `weighted` and `fillna` by groups | 8 |
| A dimension twice | 6 |
