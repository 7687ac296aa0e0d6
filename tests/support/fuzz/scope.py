"""The names that a program may use. Each function works on the arrays of both libraries."""

import tempfile

import numpy as np
import pandas as pd
import xarray as xr

import gridshift
from support.fuzz.bounded import regridded
from support.fuzz.grammar import COMPONENTS
from support.fuzz.indices import index, of_each_series, run_lengths, with_axes_of


def like(x, dims, values):
    coords = {dim: x[dim].values for dim in dims if dim in x.coords}
    return xr.DataArray(np.resize(values, [x.sizes[dim] for dim in dims]), coords, dims)


def last_minus_first(values, axis):
    return values.take(-1, axis).astype(float) - 2.0 * values.take(0, axis)


def reversed_plus(a, b):
    return a[..., ::-1].astype(float) + b


def appended(a, b):
    return np.concatenate([a, b], axis=-1).astype(float)


def rolled(block, dim):
    return block.astype(float).roll({dim: 1})


def spread_over(x, other, dim):
    """Steps of `x`, less the last of `other`, which may have other labels along `dim`."""
    # `apply` leaves out a coordinate of the cells that it cannot trace to the input by labels.
    mixed = [name for name, own in x.coords.items() if dim in own.dims and own.ndim > 1]
    x, other = x.drop_vars(mixed), other.drop_vars(mixed)
    return x.astype(float).isel({dim: slice(None, None, -2)}) - other.isel({dim: -1}, drop=True)


def gaps(x, dim, whole):
    """The positions before which steps of `whole` are missing. It takes only clear cases."""
    if dim not in x.indexes or dim not in ("time", *COMPONENTS) or x.sizes[dim] < 2:
        return []
    labels = x.indexes[dim]
    if labels.dtype.kind not in "iuf" and not hasattr(labels, "year"):
        return []
    distances, own = (np.diff(array.indexes[dim].values) for array in (whole, x))
    if not (step := min(distances, key=abs)):
        raise ValueError("a label repeats")
    steps, own = (np.array(each / step, float) for each in (distances, own))
    is_unclear = (steps < 0) | ((steps > 1.15) & (steps < 2))
    if is_unclear.any() or np.mean(steps < 2) <= 0.5:
        raise ValueError("the step is not clear")
    after = np.flatnonzero(own >= 2) + 1
    if hasattr(labels, "year") and np.isin(labels[after].dayofyear, [1, 2, 61, 62]).any():
        raise ValueError("a leap day may be no gap")
    return after


def runs(x, name, dim, whole=None):
    """Gridshift's run lengths, which xarray lacks. `x` may be one period of a `whole`."""
    if not isinstance(x, xr.DataArray):
        return getattr(x, name)(dim)
    if not x.sizes[dim]:  # Only with cftime does xarray apply a function to an empty period.
        return x.sum(dim) * np.nan
    # Every true value is in a run, wherever runs end, so that count needs no clear step.
    ends = [] if name == "count_in_runs" else gaps(x, dim, x if whole is None else whole)

    def of(series):
        lengths = run_lengths(np.insert(series, ends, False))
        return {"longest_run": max([0, *lengths]), "count_runs": len(lengths)}.get(
            name, sum(lengths)
        )

    return of_each_series(of, x, dim)


def each(groups, name):
    """A reduction of each group along time, for which xarray's groups have no method."""
    if isinstance(groups, gridshift.Resample):
        return getattr(groups, name)("time")
    if name.startswith("idx"):
        return groups.map(lambda it: getattr(it, name)("time").rename(it.name))
    return groups.map(lambda it: runs(it, name, "time", groups._obj))


def trend(x, dim):
    """The fitted line. xarray fits one to a single value too, where Gridshift has NaN."""
    module = xr if isinstance(x, xr.DataArray) else gridshift
    if module is xr and not x.indexes[dim].is_unique:
        raise ValueError("the line may have no slope")
    if module is xr and np.isinf(x).any():  # NumPy would give NaN in all other cells too.
        return trend(x.where(~np.isinf(x).any(dim)), dim)
    line = module.polyval(x[dim], x.polyfit(dim, 1).polyfit_coefficients)
    return line.where(x.count(dim).variable > 1) if module is xr else line


def cov(a, b, dim, ddof):
    """As in NumPy, an infinity gives NaN. xarray skips the NaN that it makes of it."""
    if not isinstance(a, xr.DataArray):
        return gridshift.cov(a, b, dim, ddof)
    is_infinite = np.isinf(abs(a.astype(float)) + abs(b.astype(float)))
    return xr.cov(a, b, dim, ddof).where(~is_infinite.any(dim))


def dot(a, b, dim=None):
    """NumPy's integers would wrap around."""
    is_narrow = isinstance(a, xr.DataArray) and np.result_type(a, b).kind in "iu"
    return (a.astype(int) if is_narrow else a).dot(b, dim)


def labels_at(x, dim, places):
    """Labels at fractional `places` among the sorted ones of `dim`."""
    labels = np.sort(x[dim].values)
    labels = labels.astype("f8") if labels.dtype.kind in "fiu" else labels
    lower = np.clip(np.array(places, int), 0, len(labels) - 2)
    return labels[lower] + (labels[lower + 1] - labels[lower]) * (places - lower)


def regional(x, masks, weights, name, skipna):
    """Gridshift's `regions`, in xarray's words."""
    if not isinstance(x, xr.DataArray):
        return getattr(x.regions(masks, 1 if weights is None else weights), name)(skipna=skipna)
    (region,), over = set(masks.dims) - set(x.dims), [dim for dim in x.dims if dim in masks.dims]
    weights = masks if weights is None else masks * weights
    inside = x.astype(float).where(weights > 0)
    result = getattr(inside if name in ("min", "max") else inside.weighted(weights), name)(over)
    if not skipna:
        result = result.where(inside.count(over) == (weights > 0).sum(over).clip(1))
    if name in ("min", "max") and x.dtype == "f4":
        result = result.astype("f4")
    result = result.transpose(*dict.fromkeys(region if dim in over else dim for dim in x.dims))
    return with_axes_of(x, result)


def changed(x, statement):
    """A copy of `x` after a `statement` that changes it in place."""
    exec(statement, scope := {"x": x.copy(), "np": np, "like": like})
    return scope["x"]


def named(lazy):
    return lazy.rename("x") if isinstance(lazy, gridshift.DataArray) else lazy


def namespace(module, sources, options=None):
    """`options` are those with which Gridshift runs a job in the middle of a program."""

    def chunk(x, sizes):
        return x if module is xr else x.chunk(sizes)

    def sent(func):
        no_trial = {"memory": "180MiB", "dtype": "float64", "per_cell": True}
        return func if module is xr else gridshift.function(func, **no_trial)

    def apply(func, *args, along, **kwargs):
        if module is xr:
            return func(*args, **kwargs)
        return gridshift.apply(sent(func), *args, along=along, **kwargs)

    def computed(x):
        return x if module is xr else x.compute(temp_store=sources["home"], **options)

    def stored(x):
        if module is xr:
            return x
        result = named(x).to_zarr(tempfile.mkdtemp(dir=sources["home"]), **options)
        return gridshift.source(result.x, temp_store=sources["home"])

    functions = [like, each, runs, trend, cov, dot, index, last_minus_first, reversed_plus, rolled]
    functions += [labels_at, regional, regridded, spread_over, apply, changed]
    names = {own.__name__: own for own in [*functions, appended, chunk, sent, computed, stored]}
    return {"np": np, "pd": pd, "xr": xr, "M": module, **names, **sources}
