"""Gives a stored result the dimensions that xarray would have given it.

The engine stores one form: the source's order of dimensions, after `quantile` if there are several
Q, with a dimension of length one where a single label was selected, and with periods labelled by
their start. xarray's form also depends on how the request was spelled, which only this side knows.
"""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np
import xarray as xr

from gridshift import engine
from gridshift.api.periods import Label
from gridshift.api.request import Request


@dataclass(frozen=True)
class XarrayConventions:
    """The details of a call that change the shape of xarray's result, but no stored value."""

    is_dataset: bool
    """Whether it was asked of a Dataset, for which xarray orders dimensions otherwise."""
    resampled: str | None = None
    """The dimension given to `resample`."""
    label: Label = "start"
    """How each period of the resampled dimension is labelled."""
    listed_q: bool = False
    """Whether `q` was a list, which makes `quantile` a dimension even if it has one item."""
    bare: bool = False
    """Whether `keep_attrs` was False."""

    def apply(self, stored: xr.Dataset, request: Request) -> xr.Dataset:
        """`stored` as xarray would have shaped it."""
        result = _drop_single_labels(stored, request)
        if self.bare:
            result = _without_attributes(result)
        if self.listed_q and "quantile" not in result.dims:
            spread = {name: result[name].expand_dims("quantile") for name in request.variables}
            result = result.drop_vars("quantile").assign(spread)
        if self.resampled is None:
            return result
        order = (self.resampled, "quantile", ...) if self.is_dataset else (..., "quantile")
        result = result.assign(
            {
                name: array.variable.transpose(*order, missing_dims="ignore")
                for name, array in result.data_vars.items()
            }
        )
        return self._relabel(result, self.resampled, request)

    def _relabel(self, result: xr.Dataset, dim: str, request: Request) -> xr.Dataset:
        if self.label == "year":
            return result.assign_coords({dim: result[dim].dt.year.data}).rename({dim: "year"})
        if self.label == "end":
            is_yearly = request.by is not None and request.by.period == "year"
            ends = result.indexes[dim].shift(1, "YE" if is_yearly else "ME")
            return result.assign_coords({dim: (dim, ends, result[dim].attrs, result[dim].encoding)})
        return result


def _without_attributes(result: xr.Dataset) -> xr.Dataset:
    bare = result.drop_attrs(deep=False)
    return bare.assign({name: it.drop_attrs(deep=False) for name, it in bare.data_vars.items()})


def _drop_single_labels(result: xr.Dataset, request: Request) -> xr.Dataset:
    for dim, at in dict(request.sel + request.isel).items():
        if dim in request.over or dim not in result.dims or isinstance(at, slice | list):
            continue
        drop = dim in request.drop
        # Whether text is one label or a span of time is xarray's decision, so it is asked again.
        if isinstance(at, str):
            if not _is_span_in_source(result[dim], at, request.source):
                result = result.sel({dim: at}, drop=drop)
        elif result.sizes[dim] == 1:  # A label may occur twice.
            result = result.isel({dim: 0}, drop=drop)
    return result


def _is_span_in_source(selected: xr.DataArray, text: str, source: str) -> bool:
    """Whether `text`, which selected a single time, is coarser than the source's times.

    pandas then keeps the dimension. It decides by the resolution of all times, which the selected
    one does not show: "2020-01-01" is a span of hourly times that end at that day's midnight.
    """
    if selected.size != 1 or selected.dtype.kind != "M":
        return False
    dim, time = selected.dims[0], selected.values[0]
    resolution_ns = engine.call("describe", source, "--dates")["dates"][dim]["resolution_ns"]
    times = [time - np.timedelta64(resolution_ns, "ns"), time]
    return bool(xr.DataArray([0, 0], {dim: times}, dims=[dim]).sel({dim: text}).ndim)
