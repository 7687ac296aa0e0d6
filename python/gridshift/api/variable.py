"""One lazy variable: a node of the graph, and the form that xarray would give its values."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

from gridshift.api.indexers import Nearest
from gridshift.api.logical_plan import Node
from gridshift.api.periods import Period
from gridshift.api.registry import reductions
from gridshift.errors import RequestRefused
from gridshift.result.xarray_compat import Form

_PERIODS = ("day", "month", "year")


@dataclass(frozen=True)
class Aggregate:
    """The arguments of a reduction. Dimensions have the names that the engine knows."""

    functions: Sequence[Mapping[str, Any]]
    over: tuple[str, ...]
    grouped: tuple[str, Period] | None = None
    """The resampled dimension, and its periods."""
    min_count: int | str | None = None
    listed_q: bool = False
    """Whether `q` was a list, which makes `quantile` a dimension even if it has one item."""
    bare: bool = False
    """Whether `keep_attrs` was False."""

    def node(self, *inputs: Node) -> Node:
        grouping = self.grouped and {"dim": self.grouped[0], "period": self.grouped[1].name}
        fields = {"grouping": grouping, "over": self.over, "functions": self.functions}
        return Node("aggregate", fields | {"min_count": self.min_count}, inputs)


def as_operand(node: Node) -> Node:
    """`node`, for a map or an aggregate to read.

    The stored count of a period without time steps is 0, where xarray has NaN. A sum of booleans
    has NaN there too, so what is computed from that is as in xarray.
    """
    if node.op in ("select", "rechunk"):
        return replace(node, inputs=(as_operand(node.inputs[0]),))
    if not node.fields.get("grouping") or node.fields["functions"][0]["name"] != "count":
        return node
    is_valid = [{"input": 0}, {"call": ["isnan", [0]]}, {"call": ["logical_not", [1]]}]
    fields = {**node.fields, "functions": [{"name": "sum"}]}
    return Node("aggregate", fields, (node.inputs[0].then("map", expr=is_valid),))


@dataclass(frozen=True, eq=False)
class Variable:
    """An array that has not been computed."""

    source: str
    node: Node
    name: str
    """The name that the engine gives the node's array."""
    form: Form
    is_boolean: bool = False

    def has(self, dim: str) -> bool:
        """Whether the node has `dim`, though xarray may show it only as a scalar coordinate."""
        return dim in self.form.dims or dim in self.form.scalars

    def select(self, dim: str, selector: Mapping[str, Any], at: Any, drop: bool) -> Variable:
        """The elements that `selector` keeps along `dim`. The user wrote it as `at`."""
        form = self.form
        form = replace(form, selections=(*form.selections, (dim, repr(selector))))
        if not isinstance(at, slice | list):
            form = replace(form, dropped=form.dropped | {dim} if drop else form.dropped)
            if isinstance(at, str):
                # Text may select many labels, as "2019" does. Only the source can tell.
                form = replace(form, texts={**form.texts, dim: at})
            else:
                form = form.with_scalar(dim)
        elif dim in form.texts:
            form = replace(form, texts={key: form.texts[key] for key in form.texts.keys() - {dim}})
        return replace(self, node=self.node.then("select", dim=dim, by=selector), form=form)

    def check_labels(self, dim: str, at: Any) -> None:
        """Refuses labels that the engine, which labels a period by its start, would misread."""
        label = self.form.periods.get(dim, Period("day")).label
        if label == "end" or (label == "year" and isinstance(at, Nearest)):
            raise RequestRefused(
                f"cannot select by label along {self.form.shown(dim)} after this grouping\n"
                '  Select before it, use isel, or resample with "YS" or "MS".'
            )

    def aggregate(self, how: Aggregate, in_dataset: bool) -> Variable:
        """The reduced variable. In a Dataset, xarray orders its dimensions otherwise."""
        self._check_periods(how)
        form, grouped = self.form, [how.grouped[0]] if how.grouped else []
        kept = [dim for dim in form.dims if dim not in how.over or dim in grouped]
        levels = ["quantile"] if how.listed_q else []
        if not grouped:
            dims = [*levels, *kept]
        elif in_dataset:
            dims = [*grouped, *levels, *(dim for dim in kept if dim not in grouped)]
        else:
            dims = [*kept, *levels]
        form = replace(form.without(how.over), dims=tuple(dims), bare=form.bare or how.bare)
        if how.grouped:
            form = replace(form, periods={**form.periods, how.grouped[0]: how.grouped[1]})
        node, names = (
            how.node(as_operand(self.node)),
            [function["name"] for function in how.functions],
        )
        is_boolean = self.is_boolean and names in (["min"], ["max"])
        if is_boolean:  # An aggregate is stored as a number, and a map in its own type.
            node = node.then("map", expr=[{"input": 0}])
        return replace(self, node=node, form=form, is_boolean=is_boolean)

    def along(self, dim: str, function: str | Mapping[str, Any]) -> Variable:
        """`function`, as a plan spells it, of each series along `dim`."""
        node = as_operand(self.node).then("series", dim=dim, function=function)
        return replace(self, node=node, is_boolean=False)

    def _check_periods(self, how: Aggregate) -> None:
        """Refuses what would depend on how the periods of an earlier grouping are labelled."""
        specs = [reductions().get(function["name"]) for function in how.functions]
        for dim in how.over:
            earlier = self.form.periods.get(dim, Period("day"))
            is_finer = how.grouped is not None and (
                earlier.label == "year"
                or _PERIODS.index(how.grouped[1].name) < _PERIODS.index(earlier.name)
            )
            needs_labels = any(spec and spec.gives_label for spec in specs)
            if earlier.label != "start" and (is_finer or needs_labels):
                raise RequestRefused(
                    f"this needs the labels of {self.form.shown(dim)}, which are not those that "
                    'are stored\n  Resample with "YS" or "MS" before it.'
                )
