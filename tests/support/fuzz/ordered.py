"""The steps that depend on the order of elements, or on their neighbours, and bins."""

import numpy as np

from support.fuzz.grammar import (
    ADDS,
    BLURS,
    DECIDES,
    KEEPS,
    arrays,
    dim_of,
    is_array,
    key,
    literal,
    reduction,
    resampled,
    some_dims,
    step,
)


def tiled(r, v, dims):
    """Short tiles make windows reach into their neighbours."""
    lengths = {dim: max(2, v.x.sizes[dim] // r.randint(2, 6)) for dim in dims}
    return r.choice([f"{v}", f"chunk({v}, {lengths})"])


def has_only(v, kinds):
    return all(own.dtype.kind in kinds for own in arrays(v.x).values())


def is_finite(v):
    return not any(np.isinf(own.astype(float)).any() for own in arrays(v.x).values())


@step(4)
def windows(r, v, _):
    dims = r.sample(list(v.x.dims), r.choice([1, 1, 2, 2, 3]))
    lengths = {dim: r.choice([1, 2, 3, 3, 4, 7]) for dim in dims}
    center = r.choice([True, False, {dims[0]: True}])
    rolling = f"{tiled(r, v, dims)}.rolling({lengths}, {r.choice([None, 1, 2, 5])}, {center})"
    call, kind = r.choice(
        [
            (r.choice(["min()", "max()", "count()"]), KEEPS),
            (r.choice(["sum()", "median()"]), ADDS),
            (r.choice(["mean()", "std()", "var()", "std(ddof=1)"]), BLURS),
            (f"construct('v').quantile({r.choice([0, 0.3, 0.9])}, 'v')", BLURS),
            (f"construct('v').{r.choice(['mean', 'max', 'median'])}('v', skipna=False)", BLURS),
        ]
    )
    return (f"{rolling}.{call}", kind) if has_only(v, "fiu") else None


@step(2)
def filtered(r, v, _):
    if not (is_array(v) and has_only(v, "fiu")) or v.half:
        return None
    dim, length = dim_of(r, v), r.choice([1, 2, 3, 4, 7])
    taps = f"np.{r.choice(['float32', 'float64'])}({[0.5, -1, 0, 2, 4, 1, 3][:length]})"
    rolling = f"{tiled(r, v, [dim])}.rolling({{{dim!r}: {length}}}, center={r.random() < 0.5})"
    return f"{rolling}.construct('v').dot(xr.DataArray({taps}, dims='v'))", BLURS


@step(3)
def fill_gaps(r, v, _):
    dim, limit = dim_of(r, v), r.choice([1, 2, 5])
    by_label = r.random() < 0.7
    has_dates = by_label and v.x[dim].dtype.kind in "MO"
    gap = r.choice([None, r.choice(["13h", "3D"] if has_dates else [2, 3, 22.5, 150])])
    options = f"limit={r.choice([None, limit])}, use_coordinate={by_label}, max_gap={gap!r}"
    call, kind = r.choice(
        [(f"{r.choice('fb')}fill({dim!r}, {limit})", KEEPS)]
        + [(f"interpolate_na({dim!r}, {options})", BLURS)] * 2
    )
    return (f"{tiled(r, v, [dim])}.{call}", kind) if has_only(v, "fiu") else None


@step(3)
def within_groups(r, v, _):
    is_resampled = "time" in v.x.dims and r.random() < 0.5
    groups = resampled(r, v) if is_resampled else f"{v}.groupby({key(r, v)[0]})"
    if is_resampled and len(eval(groups, {v.name: v.x})) == v.x.sizes["time"]:
        return None  # xarray's ends of periods of one step keep their labels, and lose the gaps.
    call, kind = r.choice([("first()", KEEPS), ("last()", KEEPS), ("cumsum()", ADDS)])
    return (f"{groups}.{call}", kind) if has_only(v, "fiub") else None


@step(3)
def method_of_xarray(r, v, _):
    """The methods that run as xarray's own, on tiles."""
    dim = dim_of(r, v)
    call, kind = r.choice(
        [
            (f"cumsum({dim!r}, skipna=False)", ADDS),
            (f"cumulative({dim!r}).max()", KEEPS),
            (f"cumulative_integrate({dim!r}, 'D')", BLURS),
            (f"rolling({dim}=2, center={r.random() < 0.5}).prod()", BLURS),
            (f"pad({dim}=(1, 2), mode={r.choice(['maximum', 'minimum'])!r})", KEEPS),
            (f"resample(time='11h').{r.choice(['ffill', 'bfill', 'nearest', 'asfreq'])}()", KEEPS),
        ]
    )
    return (f"{v}.{call}", kind) if has_only(v, "f") and is_finite(v) else None


@step()
def position_of_extreme(r, v, _):
    code = f"{v}.{r.choice(['argmax', 'argmin'])}({dim_of(r, v)!r})"
    return (code, DECIDES) if has_only(v, "fiub") and is_finite(v) else None


@step(2)
def bins(r, v, _):
    dims = some_dims(r, v)
    group = r.choice([repr(dims[0]), f"{literal(r, v, dims, '[-20, 0, 3, 60, 0.5]')}.rename('z')"])
    edges = r.choice([3, [-15, 0, 0.05, 100], [-100, -50, 1, 500]])
    labels = r.choice([[1, 2, 3], ["low", "mid", "high"], [0.5, -1.5, 7.0]])
    call, kind = reduction(r, v, None)
    return f"{v}.groupby_bins({group}, {edges}, {r.random() < 0.7}, {labels}){call}", kind


@step(3)
def lazy_key(r, v, _):
    """xarray's versions differ about the count and the sum of a group without valid values."""
    if not (v.sharp and is_array(v) and has_only(v, "f") and is_finite(v)):
        return None
    dropped = dict.fromkeys(some_dims(r, v)[1:], 0)
    group = f"{v}.isel({dropped}, drop=True).reset_coords(drop=True).rename('z')"
    edges = r.choice([[-15, 0, 0.05, 100], [-100, -50, 1, 500], [-1e9, 2, 280, 1e9]])
    call, kind = r.choice(
        [("min()", KEEPS), ("max(...)", KEEPS)]
        + [(f"{name}()", BLURS) for name in ("mean", "std", "var")]
    )
    return f"{v}.groupby_bins({group}, {edges}, {r.random() < 0.7}, [1, 2, 3]).{call}", kind


@step()
def weighted_pair(r, v, values):
    other, dim = r.choice(values), dim_of(r, v)
    weights = literal(r, v, [dim], "[0.5, 0.25, 4, 1]")
    return f"M.cov({v}, {other}, {dim!r}, ddof=0, weights={weights})", BLURS


@step()
def xarray_on_the_left(r, v, _):
    operator, kind = r.choice([("+", ADDS), ("-", ADDS), ("<", DECIDES), ("!=", DECIDES)])
    return f"{literal(r, v, some_dims(r, v))} {operator} {v}", kind


@step()
def function_of_unequal_series(r, v, _):
    if not is_array(v) or v.x.size > 20_000:
        return None
    dim = dim_of(r, v)
    part = f"{v}.isel({dim}=slice({r.randrange(v.x.sizes[dim])}, None))"
    first, second = r.sample([f"{v}", part], 2)
    dims = f"input_core_dims=[[{dim!r}]] * 2, output_core_dims=[[{dim!r}]]"
    return (
        f"M.apply_ufunc(sent(appended), {first}, {second}, {dims}, exclude_dims={ {dim} })",
        KEEPS,
    )
