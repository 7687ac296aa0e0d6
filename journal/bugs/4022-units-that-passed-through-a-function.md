# 4022: Units passed through arithmetic inside `map_blocks`

Subsystem: Users' functions

**Problem.** [3881](../3881-the-units-of-a-functions-result.md) marked only the arguments' attributes as inherited. The newest xarray passes on those of any operand, so `tg_mean(x) - 273.15` was labelled `K`, `x * cos(x.lat)` `degrees_north`, and a product with an array of the closure `m2`.

| Option | |
|---|---|
| Mark coordinates, keywords and closures too | It leaves the first case, which is the likeliest. |
| Run the trial with `keep_attrs=False` | A function that needs its input's units after a mean would fail only in the trial. |
| **In the trial's process, mark the result of each operator, ufunc and reduction** | Chosen. The function sees the same text, and units count only if they were set after the last such step. |

`units=None` and blank units also passed for stated ones in an edit, and `same_units="False"` for true.
