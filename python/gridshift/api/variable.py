"""One lazy variable: a node of the graph, and the form that xarray would give its values."""

from __future__ import annotations

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

from gridshift.api.indexers import Nearest
from gridshift.api.logical_plan import Node
from gridshift.api.periods import Grouping
from gridshift.api.registry import reductions
from gridshift.errors import RequestRefused
from gridshift.result.xarray_compat import Form


@dataclass(frozen=True)
class Aggregate:
    """The arguments of a reduction. Dimensions have the names that the engine knows."""

    functions: Sequence[Mapping[str, Any]]
    over: tuple[str, ...]
    grouped: Grouping | None = None
    min_count: int | str | None = None
    listed_q: bool = False
    """Whether `q` was a list, which makes `quantile` a dimension even if it has one item."""
    bare: bool = False
    """Whether `keep_attrs` was False."""
    of_float32_labels: bool = False
    """Whether it gives labels, as `idxmax` does, and those are float32."""
    replacement: Callable[[Variable, Variable], Variable] | None = None
    """For a user's function: makes its result of a variable and of that variable's mean."""

    def gives_labels(self) -> bool:
        specs = [reductions().get(function["name"]) for function in self.functions]
        return any(spec and spec.gives_label for spec in specs)

    def new_coordinates(self) -> set[str]:
        """The names of the coordinates that it makes: its keys, and the level of a quantile."""
        keys = self.grouped.keys if self.grouped else []
        return {*keys, *(own["name"] for own in self.functions if own["name"] == "quantile")}

    def node(self, *inputs: Node) -> Node:
        grouping = self.grouped and {"dim": self.grouped.dim, **self.grouped.fields}
        fields = {"grouping": grouping, "over": self.over, "functions": self.functions}
        options = {"min_count": self.min_count, "quantile_dim": self.listed_q or None}
        return Node("aggregate", fields | options, inputs, self.of_float32_labels)


def as_operand(node: Node) -> Node:
    """`node`, for a map or an aggregate to read.

    The stored count of a period without time steps is 0, where xarray has NaN. A sum of booleans
    has NaN there too, so what is computed from that is as in xarray. Labels get their own type.
    """
    if node.op in ("select", "take", "rechunk"):
        return replace(node, inputs=(as_operand(node.inputs[0]), *node.inputs[1:]))
    if node.gives_float32_labels:
        expr = [{"input": 0}, {"call": ["float32", [0]]}]
        return Node("map", {"expr": expr, "keeps_quantity": True}, (node, node))
    is_grouped = node.op == "aggregate" and node.fields.get("grouping")
    if not is_grouped or node.fields["functions"][0]["name"] != "count":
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

    def select(
        self, dim: str, selector: Mapping[str, Any], is_scalar: bool = False, drop: bool = False
    ) -> Variable:
        """The elements that `selector` keeps along `dim`. If `is_scalar`, xarray loses `dim`."""
        form = replace(self.form, selections=(*self.form.selections, (dim, repr(selector))))
        if is_scalar:
            form = replace(form.with_scalar(dim), dropped=form.dropped.union([dim] * drop))
        return replace(self, node=self.node.then("select", dim=dim, by=selector), form=form)

    def without_coordinates(self, names: Collection[str]) -> Variable:
        """The same values, without the coordinates of these `names`. Dimensions keep theirs."""
        gone = frozenset(names).difference(map(self.form.shown, self.form.dims))
        looked_up = frozenset(own for own in self.form.looked_up if own[1] not in gone)
        form = replace(self.form, removed=self.form.removed | gone, looked_up=looked_up)
        return replace(self, form=form.without_left_labels(gone))

    def with_quantity(
        self, like: Variable | None, attributes: Mapping[str, Any] | None = None, **fields: Any
    ) -> Variable:
        """The same values with `attributes`, and with the units and the names of `like`.

        An expression drops those. `fields` are further ones of the map.
        """
        has_quantity = like is not None and not like.form.bare
        inputs = (as_operand(self.node), *([like.node] if like and has_quantity else []))
        fields |= {"attributes": attributes or None, "keeps_quantity": has_quantity or None}
        return replace(self, node=Node("map", {"expr": [{"input": 0}], **fields}, inputs))

    def without_scalars(self, dims: Collection[str]) -> Variable:
        """The same values without those of `dims` of which one element was selected."""
        if not (dropped := sorted(self.form.scalars.intersection(dims))):
            return self
        return replace(self.with_quantity(self, drop=[dropped]), form=self.form.without(dropped))

    def check_labels(self, dim: str, at: Any) -> None:
        """Refuses labels that the engine, which labels a year by its start, would misread."""
        if self.form.shown(dim) != dim and isinstance(at, Nearest):
            raise RequestRefused(
                f"cannot select by label along {self.form.shown(dim)} after this grouping\n"
                '  Select before it, use isel, or resample with "YS".'
            )

    def aggregate(self, how: Aggregate, in_dataset: bool) -> Variable:
        """The reduced variable. In a Dataset, xarray orders its dimensions otherwise."""
        self._check_periods(how)
        is_invariant = [function["name"] for function in how.functions] in (["sum"], ["quantile"])
        if in_dataset and is_invariant and self.form.scalars.issuperset(how.over):
            kept = self.without_scalars(how.over)  # xarray has no such dimension to reduce.
            return kept if how.listed_q else kept._with_level(how.functions[0])
        self = self.without_scalars(how.new_coordinates().difference(how.over))
        shown_keys = {how.grouped.shown} if how.grouped and how.grouped.shown else set()
        form = replace(
            self.form.without(how.over).without_left_labels(how.new_coordinates() | shown_keys),
            dims=_reduced_dims(self.form.dims, how, in_dataset),
            bare=self.form.bare or how.bare,
        )
        if any(function["name"] == "quantile" for function in how.functions):
            others = (own for own in form.looked_up if own[1] != "quantile")
            form = replace(form, looked_up=frozenset(others), removed=form.removed - {"quantile"})
        if how.grouped and not how.grouped.keys:
            shown = how.grouped.shown or how.grouped.dim
            form = replace(form, periods={**form.periods, how.grouped.dim: shown})
        if len(set(map(form.shown, form.dims))) < len(form.dims):
            raise RequestRefused(
                f"the result would have a dimension twice: {[*map(form.shown, form.dims)]}\n"
                "  Give the key another name, or use resample."
            )
        node, names = (
            how.node(as_operand(self.node)),
            [function["name"] for function in how.functions],
        )
        is_boolean = self.is_boolean and names in (["min"], ["max"])
        if is_boolean:  # An aggregate is stored as a number, and a map in its own type.
            node = node.then("map", expr=[{"input": 0}])
        reduced = replace(self, node=node, form=form, is_boolean=is_boolean)
        return how.replacement(self, reduced) if how.replacement else reduced

    def look_up(
        self, dim: str, like: Variable, grouping: Grouping, level: tuple[str | None, float] | None
    ) -> Variable:
        """For each element of `like`, the element along `dim` that has the label of its group.

        `level` is the dimension that the scalar coordinate `quantile` gets, if any, and its value.
        """
        if dim not in self.form.dims:
            return self
        self = self if level is None else self.without_scalars(["quantile"])
        (key,), along, form = grouping.fields["keys"], grouping.dim, self.form.without([dim])
        periods = {own: shown for own, shown in like.form.periods.items() if own == along}
        added = [(along, key, None)] if isinstance(key, str) else []
        form = replace(
            form,
            dims=tuple(along if own == dim else own for own in self.form.dims),
            periods={**form.periods, **periods},
            looked_up=form.looked_up.union(
                added, [] if level is None else [(level[0], "quantile", level[1])]
            ),
        )
        fields = {"on": dim, "dim": along, "key": key}
        node = Node("lookup", fields, (as_operand(self.node), like.node))
        return replace(self, node=node, form=form)

    def along(self, dim: str, function: str | Mapping[str, Any]) -> Variable:
        """`function`, as a plan spells it, of each series along `dim`."""
        node = as_operand(self.node).then("series", dim=dim, function=function)
        return replace(self, node=node, is_boolean=False)

    def _with_level(self, function: Mapping[str, Any]) -> Variable:
        """The same values, with the scalar coordinate that `function` gives, if a quantile."""
        if function["name"] != "quantile":
            return self
        (level,), kept = function["parameters"]["q"], self.without_scalars(["quantile"])
        looked_up = {own for own in kept.form.looked_up if own[1] != "quantile"}
        looked_up.add((None, "quantile", level))
        return replace(kept, form=replace(kept.form, looked_up=frozenset(looked_up)))

    def _check_periods(self, how: Aggregate) -> None:
        """Refuses what would depend on how the years of an earlier `groupby` are labelled."""
        needs_labels = how.grouped or how.gives_labels()
        for dim in how.over:
            if self.form.shown(dim) != dim and needs_labels:
                raise RequestRefused(
                    f"this needs the labels of {self.form.shown(dim)}, which are not those that "
                    'are stored\n  Resample with "YS" before it.'
                )


def _reduced_dims(dims: Sequence[str], how: Aggregate, in_dataset: bool) -> tuple[str, ...]:
    """What `how` leaves of `dims`, in the order that xarray gives them without flox."""
    kept = [dim for dim in dims if dim not in how.over]
    levels = ["quantile"] if how.listed_q else []
    if how.grouped is None:
        return (*levels, *kept)
    groups = how.grouped.keys or [how.grouped.dim]
    if groups[1:]:
        return (*levels, *kept, *groups) if in_dataset else (*kept, *levels, *groups)
    if in_dataset:
        return (*groups, *levels, *kept)
    in_place = (groups[0] if dim == how.grouped.dim else dim for dim in dims)
    return (*(dim for dim in in_place if dim in kept or dim in groups), *levels)
