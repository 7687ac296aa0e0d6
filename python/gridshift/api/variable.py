"""One lazy variable: a node of the graph, and the operators that can follow it.

Only the names of its dimensions are known here, since they decide which operators a call needs.
Its sizes, coordinates and attributes are the planner's (journal 1041).
"""

from __future__ import annotations

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Any

from gridshift.api.logical_plan import Node
from gridshift.api.registry import reductions
from gridshift.errors import RequestRefused
from gridshift.stores import Address

if TYPE_CHECKING:  # `--regrid` starts without pandas (journal 2021).
    from gridshift.api.periods import Grouping

DUMMY_DIM = "one element"
"""A dimension of length 1, for an operator that needs a dimension where there is none."""


@dataclass(frozen=True)
class Aggregate:
    """The arguments of a reduction."""

    functions: Sequence[Mapping[str, Any]]
    over: tuple[str, ...]
    grouped: Grouping | None = None
    blocks: Mapping[str, Any] | None = None
    """After `coarsen`, the blocks of each dimension in `over`, as a plan spells them."""
    min_count: int | str | None = None
    is_total: bool = False
    """Whether no `dim` was given. A saved plan then refuses an archive with more than `over`."""
    listed_q: bool = False
    """Whether `q` was a list, which makes `quantile` a dimension even if it has one item."""
    bare: bool = False
    """Whether `keep_attrs` was False."""
    replacement: Callable[[Variable, Variable], Variable] | None = None
    """For a user's function: makes its result of a variable and of that variable's mean."""

    @property
    def names(self) -> tuple[str, ...]:
        """The name of each function."""
        return tuple(function["name"] for function in self.functions)

    def gives_labels(self) -> bool:
        specs = map(reductions().get, self.names)
        return any(spec and spec.gives_label for spec in specs)

    def node(self, *inputs: Node, in_dataset: bool = False) -> Node:
        grouping = self.grouped and {"dim": self.grouped.dim, **self.grouped.fields}
        fields = {"grouping": grouping, "over": self.over, "functions": self.functions}
        options = {"min_count": self.min_count, "quantile_dim": self.listed_q or None}
        options["is_total"] = self.is_total or None
        like = None if self.functions[1:] else "dataset" if in_dataset else "data_array"
        return Node("aggregate", {**fields, **options, "like": like, "blocks": self.blocks}, inputs)

    def dims_left_of(self, dims: Sequence[str], in_dataset: bool) -> tuple[str, ...]:
        """The dimensions of the result, in the order that xarray gives them without flox."""
        kept = [dim for dim in dims if dim not in self.over or self.blocks]
        levels = ["quantile"] if self.listed_q else []
        if self.grouped is None:
            return (*levels, *kept)
        groups = self.grouped.keys or [self.grouped.dim]
        if groups[1:]:
            return (*levels, *kept, *groups) if in_dataset else (*kept, *levels, *groups)
        if in_dataset:
            return (*groups, *levels, *kept)
        grouped_dim = self.grouped.dim
        in_place = (dim for dim in dims if dim in kept or dim == grouped_dim)
        return (*(groups[0] if dim == grouped_dim else dim for dim in in_place), *levels)


@dataclass(frozen=True, eq=False)
class Variable:
    """An array that has not been computed."""

    source: str
    node: Node
    name: str
    """The name that the engine gives the node's array."""
    dims: tuple[str, ...]
    is_boolean: bool = False
    statistics: tuple[str, ...] = ()
    """After `agg`, the reductions of which the node has one array each."""

    def select(
        self, dim: str, selector: Mapping[str, Any], squeeze: bool = False, drop: bool = False
    ) -> Variable:
        """The elements that `selector` keeps along `dim`. With `squeeze`, the array loses `dim`."""
        options = {"squeeze": squeeze or None, "drop": (squeeze and drop) or None}
        node = self.node.then("select", dim=dim, by=selector, **options)
        dims = tuple(kept for kept in self.dims if kept != dim) if squeeze else self.dims
        return replace(self, node=node, dims=dims)

    def pinned(
        self, digests: Mapping[str, str], dims: Collection[Any], coordinates: Collection[Any]
    ) -> Variable:
        """The same values, if `dims` and `coordinates` still have the planner's `digests`."""
        for dim in sorted({*dims} & {*self.dims}):
            self = self.select(dim, {"digest": digests[dim]})
        listed = sorted(f"/{name}" for name in coordinates)
        if listed := [name for name in listed if self.name + name in digests]:
            of_all = "".join(f"/{digests[self.name + name]}" for name in listed)
            self = self.select("".join(listed), {"digest": of_all})
        return self

    def relabel(self, change: Any, other: Variable | None = None) -> Variable:
        """The same values, with a `change` of their schema that leaves `dims` as they are."""
        variables = in_one_source([self, other]) if other else [self]
        inputs = tuple(variable.node for variable in variables)
        changed = replace(variables[0], node=Node("relabel", {"change": change}, inputs))
        if change == "share" and other and other.node.may_carry:
            from gridshift.api.carried import sharing

            return sharing(changed, other)
        return changed

    def transposed(self, dims: Sequence[str], with_coordinates: bool = False) -> Variable:
        """The same values with their dimensions in the order of `dims`, which has them all."""
        ordered = tuple(dim for dim in dims if dim in self.dims)
        if with_coordinates:
            return replace(self.relabel({"transpose": ordered}), dims=ordered)
        if ordered == self.dims:
            return self
        return replace(self.relabel({"reorder": ordered}), dims=ordered)

    def renamed(self, names: Mapping[str, str], change: str = "rename") -> Variable:
        """The same values with other `names` of dimensions, and unless swapped of coordinates."""
        dims = tuple(names.get(dim, dim) for dim in self.dims)
        return replace(self.relabel({change: names}), dims=dims)

    def squeezed(self, dims: Collection[str]) -> Variable:
        """The same values without `dims`, which have the length 1. Their labels become scalars."""
        if not (gone := [dim for dim in self.dims if dim in dims]):
            return self
        kept = tuple(dim for dim in self.dims if dim not in gone)
        return replace(self.relabel({"squeeze": gone}), dims=kept)

    def expanded(self, dim: str, size: int = 1) -> Variable:
        """The same values, repeated along a new first dimension."""
        return replace(self.relabel({"expand": {"dim": dim, "size": size}}), dims=(dim, *self.dims))

    def split(self, dim: str, sizes: Mapping[str, int]) -> Variable:
        """The same values with new dimensions of these `sizes` in place of `dim`."""
        dims = tuple(new for own in self.dims for new in (sizes if own == dim else [own]))
        return replace(self.relabel({"split": {"dim": dim, "into": [*sizes.items()]}}), dims=dims)

    def with_coordinates(self, names: Collection[str], of: Variable) -> Variable:
        """The same values with some coordinates `of` another array, which is not computed."""
        if of.node.may_carry:
            from gridshift.api.carried import taking_over

            return taking_over(self, names, of)
        return self.relabel({"assign": list(names)}, of) if names else self

    def requiring(self, other: Variable) -> Variable:
        """The same values, in a plan that is refused if `other` is. That is not computed."""
        return self.relabel({"assign": []}, other)

    def without_coordinates(self, names: Collection[str]) -> Variable:
        return self.relabel({"drop": sorted(names)}) if names else self

    def without_attributes(self) -> Variable:
        return self.relabel("drop_attributes")

    def with_quantity(
        self, like: Variable | None, attributes: Mapping[str, Any] | None = None
    ) -> Variable:
        """The same values with `attributes`, and with the units and the names of `like`.

        An expression drops those.
        """
        variables = in_one_source([self, like]) if like else [self]
        fields = {"attributes": attributes or None, "keeps_quantity": bool(like) or None}
        inputs = tuple(variable.node for variable in variables)
        return replace(variables[0], node=Node("map", {"expr": [{"input": 0}], **fields}, inputs))

    def aggregate(self, how: Aggregate, in_dataset: bool = False) -> Variable:
        """The reduced variable. In a Dataset, xarray orders its dimensions otherwise."""
        if not how.over:
            return self.expanded(DUMMY_DIM).aggregate(replace(how, over=(DUMMY_DIM,)), in_dataset)
        dims = how.dims_left_of(self.dims, in_dataset)
        if len(set(dims)) < len(dims):
            raise RequestRefused(
                f"the result would have a dimension twice: {list(dims)}\n"
                "  Give the key another name, or use resample."
            )
        node = how.node(self.node, in_dataset=in_dataset)
        is_boolean = self.is_boolean and how.names in (("min",), ("max",), ("first",), ("last",))
        if is_boolean:  # An aggregate is stored as a number, and a map in its own type.
            node = node.then("map", expr=[{"input": 0}])
        statistics = how.names if how.names[1:] else ()
        reduced = replace(self, node=node, dims=dims, is_boolean=is_boolean, statistics=statistics)
        reduced = how.replacement(self, reduced) if how.replacement else reduced
        return reduced.without_attributes() if how.bare else reduced

    def look_up(self, grouped: Variable, grouping: Grouping, repeats_scalars: bool) -> Variable:
        """For each element of `grouped`, this array's element that has the label of its group."""
        (on,), (key,) = grouping.keys, grouping.fields["keys"]
        if on not in self.dims:
            return self
        grouped, table = in_one_source([grouped, self])
        fields = {"on": on, "dim": grouping.dim, "key": key, "repeats_scalars": repeats_scalars}
        dims = tuple(grouping.dim if dim == on else dim for dim in self.dims)
        return replace(table, node=Node("lookup", fields, (table.node, grouped.node)), dims=dims)

    def along(self, dim: str, function: str | Mapping[str, Any], **fields: Any) -> Variable:
        """`function`, as a plan spells it, of each series along `dim`."""
        node = self.node.then("series", dim=dim, function=function, **fields)
        return replace(self, node=node, is_boolean=False)


def concatenated(parts: Sequence[Variable], dim: str, gaps: Sequence[Any] = ()) -> Variable:
    """`parts`, one after another along `dim`. One that lacks it is one element.

    The result has no coordinate along `dim`, which comes first if it is new. `gaps` are the steps
    that are missing between the sources of the parts.
    """
    parts = in_one_source(parts)
    dims = tuple(dict.fromkeys(name for part in parts for name in part.dims))
    node = Node("concat", {"dim": dim, "gaps": gaps or None}, tuple(part.node for part in parts))
    dims, is_boolean = dims if dim in dims else (dim, *dims), all(part.is_boolean for part in parts)
    return Variable(parts[0].source, node, parts[0].name, dims, is_boolean)


def in_one_source(variables: Sequence[Variable]) -> list[Variable]:
    """The same variables, for a job whose own source is the first that any of them has."""
    source = next((variable.source for variable in variables if variable.source), "")
    source = Address.of(source, [variable.source for variable in variables])
    return [
        replace(variable, source=source)
        if variable.source in (source, "")
        else _in_source(variable, source)
        for variable in variables
    ]


def _in_source(variable: Variable, source: str) -> Variable:
    rewritten: dict[Node, Node] = {}

    def rewrite(node: Node) -> Node:
        if node not in rewritten:
            fields = node.fields
            if node.op == "scan":
                scanned = fields.get("source") or variable.source
                fields = {**fields, "source": None if scanned == source else scanned}
            rewritten[node] = replace(node, fields=fields, inputs=tuple(map(rewrite, node.inputs)))
        return rewritten[node]

    return replace(variable, source=source, node=rewrite(variable.node))
