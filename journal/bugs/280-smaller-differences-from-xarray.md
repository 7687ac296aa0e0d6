# 280: Small differences from xarray, and the random programs that found them

Subsystem: Reductions, expressions and climate indices

| How it showed | The cause, and the fix |
|---|---|
| `x.quantile(q, method="lower") > 0.1` compared float32 in float64. | Every quantile counted as float64. A method that picks a value now keeps its type. |
| `assign` of daily values to monthly ones added labels. | A shortcut took equal forms for equal labels. The engine's digests decide now, and the Dataset keeps its order. |
| An anomaly that was named `month` came back as the months' numbers. | The coordinate replaced it. The variable now wins. |
| `differentiate` gave one-sided slopes at a repeated label. | It is refused. |
| `cumsum(["time"])`, a long `isin`, 2,000 steps, and a dimension that occurs twice ended in tracebacks. | Each is refused. |
| Variables with a coordinate of text could not be joined. | xarray cannot fill NumPy's strings with NaN, so they become objects first. |
| `to_netcdf` failed if the first dimension had no labels. | It was declared unlimited before it existed. |

**The cost.** `assign` asks the engine for the labels each time.

**The tests** are in `test_dimensions.py` and `test_types.py`. `test_random_programs.py` runs random programs beside xarray, with fixed seeds, and
`make fuzz-xarray` runs more. `test_type_table.py` has every function with every pair of types.
