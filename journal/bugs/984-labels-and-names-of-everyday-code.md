# 984: Wrong scalar labels and names after `quantile`, `corr` and arithmetic

Subsystem: Selections, labels and coordinates

| How it showed | Cause | Fix |
|---|---|---|
| `q.sel(quantile=0.1) - x.quantile(0.5)` was labelled 0.1. `corr` kept a coordinate that xarray drops. | A selected level is a dimension to the engine, and a single one a coordinate. `corr` lost what its product had dropped. | The operands' coordinates are compared there too. |
| A variable that a Dataset's quantile leaves as it is lacked the level. | [Journal 980](980-a-dimension-that-only-the-engine-has.md) returned it unchanged. | It gets the label. |
| `a.isel(time=0) - b.isel(time=0)` was refused if the labels differed. | Equal selections were taken for equal labels. | Labels of different sources or groupings are compared, and dropped if they differ. |
| `where(x.lat > 0, x, 0)` was refused. `x.mean().rename("area")` ended in a traceback. | The array had the name of a coordinate, or still listed it as one. | It is stored as `lat_values`. No data is listed as a coordinate. |
| The `groupby` years of two calendars did not match. | The engine labels a year by its start. | They become numbers. |
| `sel(step=timedelta)` was refused. | The engine knows durations as numbers. | xarray finds the positions. |
| `idxmax` along assigned longitudes was refused. | Its units came from the job's own source. | Plain numbers need none. Assigned times are still refused. |
| `assign_coords(lat=("lat", values))`, stacked labels, intervals and time zones ended in tracebacks. | Nothing looked for them. | The first works. The others are refused. |

**What stays open.** Two results lack a label that xarray gives them. The README has them.

**Cost.** Python reads the metadata once more for a result that is named after an xarray operand, and twice for selected labels or years of two sources.

**Tests.** `test_labels_and_names.py`.
