# 4444: Which steps keep `units`

Subsystem: The Python client and the command line

**The problem.** Every elementwise step dropped `units`, and xclim needs them. xarray 2026.12 keeps them even through `t - 273.15`. Appends and region writes compare stated units, so a stale `K` would let degrees Celsius into a store of kelvin.

| Step | Keeps them | Why |
|---|---|---|
| `where`, `fillna`, `clip`, `maximum` of one array and numbers; `astype` | Yes | Each value is the array's own, or a number that stands in its place. |
| The same of two arrays | No | Their units may differ, and only the planner knows them. |
| `a - b` and `a + b` in equal units | No | The dimension holds, and the zero does not. An anomaly in `K` could be appended to temperatures, and xclim would convert a range of 10 `degC` to 283 K. |
| `(a + b) / 2` | No | A factor cannot be told from a conversion. |

The map gets `keeps_quantity`, so the planner reads the units from the source of the day, and nothing is asked of the engine at the call.
