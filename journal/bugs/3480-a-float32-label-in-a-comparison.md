# 3480: An expression compared float32 labels in float64

Subsystem: Reductions, expressions and climate indices

**Found by** the README's known issues.

**How it showed.** `--expr 'a * (coords.lat <= 0.3)'` left out the float32 label 0.3, which xarray and `--sel` include. So did `--weights`.

**Cause.** `coords.lat` is float64, so the number was not rounded to the labels' type.

| Option | |
|---|---|
| `coords.lat` has the stored type | `cos(deg2rad(coords.lat))` is then negative at a pole, and each weighted mean on a float32 grid changes, in the middle of an updated result too. |
| **It has the stored type within the operands of a comparison** | Chosen. Comparisons have xarray's answer, and all other arithmetic keeps its bits. |

**Fix.** The planner puts the cast in when it binds the map, so saved plans get it too, and a request on other labels keeps its identity.

Variables are compared in their own type already. In Python a coordinate is xarray's own array. Thirty comparisons and selections of float32 values and labels there gave xarray's answer.

**Test.** `test_an_expression_compares_a_label_in_its_own_precision`.
