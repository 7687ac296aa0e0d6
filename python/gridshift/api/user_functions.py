"""A user's function in the graph: `reduce`, and what `apply_ufunc` and `map_blocks` share."""

from __future__ import annotations

import functools
import json
import math
import re
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api.computation import template_of
from gridshift.api.logical_plan import Node
from gridshift.api.reductions import is_false
from gridshift.api.units import QUANTITY, without
from gridshift.api.variable import Aggregate, Variable, in_one_source
from gridshift.errors import RequestRefused
from gridshift.udf import adapters
from gridshift.udf.function import Function, function, stored_type
from gridshift.udf.trial import Sample, Trial

_KEEP_UNITS = "amax amin average max mean median min percentile ptp quantile std sum"
_CHANGE_UNITS = "all any argmax argmin count_nonzero norm prod trapezoid trapz var"
"""With `_KEEP_UNITS`, NumPy's reductions. Most have a twin such as `nanmax` too."""
_MAX_WHOLE_ELEMENTS = 1 << 24
"""The most elements of each argument that a function is given whole."""
_MAX_SAMPLE_GROUP = 100
_MAX_SENT_LABELS = 25_000
"""Longer coordinates are not sent just for messages, unless they are dates, which compress well."""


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
    adapter = functools.partial(
        adapters.reduce, func=udf.func, kwargs=kwargs, dims=list(sizes), over=over
    )
    dtype, tried = udf.dtype, None
    lengths = {dim: size if dim in (*over, *whole) else 1 for dim, size in sizes.items()}
    if grouping := fields["grouping"]:
        lengths[grouping["dim"]] = min(sizes[grouping["dim"]], _MAX_SAMPLE_GROUP)
    if dtype is None or udf.memory_bytes is None:
        tried = udf.try_on_sample(adapter, Sample([template.dtype.name], lengths))
    if dtype is None:
        dtype = tried.results[0][0] if tried and tried.results else np.float64
        dtypes = [stored_type(dtype, udf.name)]
        adapter = functools.partial(adapters.unrounded, adapter=adapter, dtypes=dtypes)
    output: dict[str, Any] = {"name": variable.name, "dtype": stored_type(dtype, udf.name)}
    if of_numpy not in _KEEP_UNITS.split():
        output["attributes"] = plain_attributes(without(QUANTITY, template.attrs))
    planned = code(udf, adapter, [(variable, template)], tried)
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


def check_can_be_whole(udf: Function, elements: int, advice: str) -> None:
    """Refuses arguments with so many `elements` that `udf` cannot get them in one call."""
    if elements > _MAX_WHOLE_ELEMENTS:
        raise RequestRefused(
            f"xarray would give {udf.name} whole arrays, and these are too large for that, with "
            f"{elements:,} elements\n  {advice}"
        )


def code(
    udf: Function,
    adapter: Any,
    arguments: Sequence[tuple[Variable, xr.DataArray]],
    tried: Trial | None,
) -> dict[str, Any]:
    """The plan's `code` for `adapter`, which holds `udf`. Each argument has its template."""
    labels = {}
    for variable, template in arguments:
        for dim in variable.dims:
            index = template.indexes.get(dim)
            if index is not None and (index.dtype.kind == "M" or len(index) <= _MAX_SENT_LABELS):
                values = np.asarray(index)
                labels[dim] = values.astype(str) if values.dtype.hasobject else values
    return udf.code(adapter, labels, tried)


def call(
    arguments: Sequence[Variable],
    outputs: Sequence[tuple[Mapping[str, Any], Sequence[str]]],
    **fields: Any,
) -> list[Variable]:
    """The variables that one function makes. Each of `outputs` is as in the plan, with its dims."""
    arguments = in_one_source(arguments)
    fields["outputs"] = [output for output, _ in outputs]
    node = Node("function", fields, tuple(argument.node for argument in arguments))
    return [
        Variable(
            arguments[0].source,
            node.then("pick", index=index),
            output["name"],
            tuple(dims),
            output["dtype"] == "bool",
        ).relabel({"reorder": dims})
        for index, (output, dims) in enumerate(outputs)
    ]


def with_coordinates_along(
    dims: Collection[Any], result: Variable, arguments: Sequence[tuple[Variable, xr.DataArray]]
) -> Variable:
    """`result` with the coordinates that its `arguments` have along `dims`.

    The outputs of one operator keep the same dimensions. So one that only some outputs keep is
    planned as reduced and then made anew, without labels (journal 4020).
    """
    assigned: set[str] = set()
    for variable, template in arguments:
        names = [
            str(name)
            for name, labels in template.coords.items()
            if name not in assigned
            and {*labels.dims} & {*dims}
            and {*labels.dims} <= {*result.dims}
        ]
        result = result.with_coordinates(names, of=variable)
        assigned.update(names)
    return result


def new_dimension(dim: str, size: int, labels: xr.DataArray | None) -> dict[str, Any]:
    """A dimension that a function makes, as a plan spells it."""
    if labels is None:
        return {"dim": dim, "size": size}
    plain = xr.Variable(labels.dims, labels.values, labels.attrs)
    encoded = xr.conventions.encode_cf_variable(plain)
    values = encoded.values.tolist()
    is_text = all(isinstance(value, str) for value in values)
    kind = {"i": "integers", "u": "integers", "f": "floats"}.get(encoded.dtype.kind)
    if not is_text and (kind is None or labels.dtype.kind in "bm" or not np.isfinite(values).all()):
        raise RequestRefused(f"the labels of {dim} must be numbers, dates or text")
    attributes = plain_attributes(encoded.attrs)
    return {"dim": dim, "size": size, "labels": {kind or "text": values}, "attributes": attributes}


def plain_attributes(attributes: Mapping[Any, Any], keeps_time: bool = False) -> dict[str, Any]:
    """`attributes` as JSON has them. NaN, which it lacks, becomes text."""

    def plain(value: Any) -> Any:
        return value.tolist() if isinstance(value, np.generic | np.ndarray) else str(value)

    result: dict[str, Any] = json.loads(json.dumps(attributes, default=plain), parse_constant=str)
    # xclim writes the time of day into a template's history, and so no job could be resumed.
    if isinstance(history := result.get("history"), str) and not keeps_time:
        result["history"] = re.sub(r"\[\d{4}-\d\d-\d\d[ T][\d:.]+\] ?", "", history)
    return result
