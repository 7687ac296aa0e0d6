"""A user's function in the graph: `reduce`, which may also call it on each group."""

from __future__ import annotations

import functools
import math
from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import Any

import numpy as np

from gridshift.api.computation import template_of
from gridshift.api.function_call import (
    check_can_be_whole,
    check_may_call,
    labels_for_messages,
    small_sample,
)
from gridshift.api.logical_plan import Node
from gridshift.api.reductions import is_false
from gridshift.api.units import QUANTITY, without
from gridshift.api.variable import Aggregate, Variable
from gridshift.errors import RequestRefused
from gridshift.udf import adapters
from gridshift.udf.blocks import plain_attributes
from gridshift.udf.function import function, stored_type
from gridshift.udf.stand_ins import Adapter, Argument

_KEEP_UNITS = "amax amin average max mean median min percentile ptp quantile std sum"
_CHANGE_UNITS = "all any argmax argmin count_nonzero norm prod trapezoid trapz var"
"""With `_KEEP_UNITS`, NumPy's reductions. Most have a twin such as `nanmax` too."""
_MAX_SAMPLE_GROUP = 100


def reduction(
    func: Callable[..., Any],
    kwargs: Mapping[str, Any],
    keep_attrs: bool | None,
    passes_axis: bool = True,
) -> Aggregate:
    """The reduction that calls `func` on the elements of which a mean would be taken."""
    if refused := kwargs.keys() & {"axis", "keepdims"}:
        raise RequestRefused(f"reduce takes no {min(refused)} here\n  Name the dimensions in dim.")

    def replacement(variable: Variable, mean: Variable) -> Variable:
        return _reduced(variable, mean, func, kwargs, passes_axis)

    return Aggregate([{"name": "mean"}], (), bare=is_false(keep_attrs), replacement=replacement)


def _reduced(
    variable: Variable,
    mean: Variable,
    func: Callable[..., Any],
    kwargs: Mapping[str, Any],
    passes_axis: bool,
) -> Variable:
    """`func` of `variable`, over the same elements as its `mean`."""
    check_may_call(variable.source)
    udf, fields, template = function(func), mean.node.fields, template_of(variable)
    sizes, over = dict(zip(variable.dims, template.shape, strict=True)), list(fields["over"])
    if not set(over) <= set(sizes):
        raise RequestRefused(f"cannot reduce over {over}: the array has {template.dims}")
    axes, of_numpy = tuple(list(sizes).index(dim) for dim in over), _numpy_name(udf.func, kwargs)
    whole = [dim for dim in sizes if dim not in over and not (udf.per_cell or of_numpy)]
    if any(sizes[dim] > 1 for dim in whole):
        advice = f"Pass gridshift.function(func, per_cell=True) if it treats each cell of {whole}"
        check_can_be_whole(udf, math.prod(sizes.values()), f"{advice} by itself.")
    if passes_axis:
        kwargs = {"axis": axes if axes[1:] else axes[0], **kwargs}
    adapter: Adapter = functools.partial(
        adapters.reduce, func=udf.func, kwargs=kwargs, dims=list(sizes), over=over
    )
    lengths = {dim: size if dim in (*over, *whole) else 1 for dim, size in sizes.items()}
    if grouping := fields["grouping"]:
        lengths[grouping["dim"]] = min(sizes[grouping["dim"]], _MAX_SAMPLE_GROUP)
    sample, dtype, tried = (
        small_sample([Argument(template.dtype.name, [*sizes])], lengths),
        udf.dtype,
        None,
    )
    if dtype is None:
        tried = udf.try_on(adapter, sample)
        dtype = tried.outcome.results[0].dtype if tried.outcome else np.float64
        dtypes = [stored_type(dtype, udf.name)]
        adapter = functools.partial(adapters.unrounded, adapter=adapter, dtypes=dtypes)
    output: dict[str, Any] = {"name": variable.name, "dtype": stored_type(dtype, udf.name)}
    if of_numpy not in _KEEP_UNITS.split():
        output["attributes"] = plain_attributes(without(QUANTITY, template.attrs))
    planned = udf.code(adapter, labels_for_messages([(variable.dims, template)]), tried or sample)
    udf.end_call()
    call = {"over": over, "whole": whole or None, "grouping": grouping, "code": planned}
    node = Node("function", {**call, "outputs": [output]}, mean.node.inputs)
    reduced = replace(mean, node=node, is_boolean=output["dtype"] == "bool")
    return reduced.relabel({"reorder": mean.dims}) if grouping else reduced


def _numpy_name(func: Any, kwargs: Mapping[str, Any]) -> str | None:
    """The name of `func` without "nan", if it is NumPy's and reduces each cell by itself."""
    if isinstance(func, functools.partial) and not func.args:
        return _numpy_name(func.func, {**func.keywords, **kwargs})
    name = str(getattr(func, "__name__", None))
    is_of_ufunc = name == "reduce" and isinstance(getattr(func, "__self__", None), np.ufunc)
    is_listed = name.removeprefix("nan") in f"{_KEEP_UNITS} {_CHANGE_UNITS}".split()
    modules = (np, np.ma, np.linalg) if is_listed else ()
    if not (is_of_ufunc or any(getattr(module, name, None) is func for module in modules)):
        return None
    # An array among the keywords may have a value for each cell.
    is_alike = all(np.ndim(value) <= (key == "weights") for key, value in kwargs.items())
    return name.removeprefix("nan") if is_alike else None
