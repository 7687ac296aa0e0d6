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
    literal,
    reduction,
    some_dims,
    step,
)


def has_only(v, kinds):
    return all(own.dtype.kind in kinds for own in arrays(v.x).values())


def is_finite(v):
    return not any(np.isinf(own.astype(float)).any() for own in arrays(v.x).values())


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
