"""The labels of bins. No file holds an interval of pandas, so the engine knows each by its text."""

from __future__ import annotations

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr

from gridshift.api.logical_plan import Node, with_all_inputs


def with_intervals(result: xr.Dataset, node: Node) -> xr.Dataset:
    """The `result` of `node`, with the intervals that `groupby_bins` has made on the way to it."""
    made = (own.intervals for own in with_all_inputs([node]) if own.intervals)
    by_text = {text: interval for intervals in made for text, interval in intervals.items()}
    for name, labels in result.coords.items() if by_text else ():
        if labels.dtype.kind in "OTU" and all(text in by_text for text in labels.values.flat):
            intervals = [by_text[text] for text in labels.values.flat]
            values = (
                pd.Index(intervals) if labels.ndim == 1 else np.reshape(intervals, labels.shape)
            )
            result = result.assign_coords({name: (labels.dims, values)})
    return result
