"""An array that is grouped by data: bins, rasters of labels, large keys and lazy ones.

The engine reads the number of each element's group beside its value, and adds the value to that
group's accumulator. Only a reduction that needs a group's elements together, such as a median,
has them listed in the plan (journal 4480).
"""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, Any, ClassVar

import numpy as np
import xarray as xr
from xarray.core.groupby import DataArrayGroupBy

from gridshift.api import sparse, static_variables, user_functions
from gridshift.api.computation import Computation
from gridshift.api.elementwise import Elementwise
from gridshift.api.expressions import call
from gridshift.api.indexers import as_names
from gridshift.api.keys import Key, joint_numbers
from gridshift.api.members import HasMembers
from gridshift.api.operands import list_of
from gridshift.api.reductions import Dims, Reductions
from gridshift.api.regions import cells_of
from gridshift.api.variable import Aggregate, Variable, in_one_source
from gridshift.errors import RequestRefused
from gridshift.weights.matrix import Matrix, Stencil

if TYPE_CHECKING:
    from gridshift.api.grouping import Groupable

MAX_LISTED_ELEMENTS = 1 << 14
"""A key in memory is sent as data if it is larger than this. A smaller one is listed in the plan,
so that the reduction keeps its input's type, and reads no chunk that is outside all groups."""
MAX_LISTABLE_ELEMENTS = 1 << 18
"""A key of up to this size is listed for arithmetic, and for integers."""
_MAX_GROUPS = 1 << 20
_ACCUMULATED = {"count", "sum", "mean", "min", "max", "var", "std"}
_IN_ANY_ORDER = {"median", "quantile", *_ACCUMULATED}
"""The reductions that are known not to depend on the order of their elements."""


def is_accumulated(how: Aggregate) -> bool:
    """Whether the engine can compute `how` for groups whose numbers are data."""
    return _ACCUMULATED.issuperset(how.names) and not how.replacement


@dataclass(frozen=True, eq=False)
class Grouped(HasMembers, Reductions):
    """An array in groups of any kind, which a reduction turns into one value each."""

    _array: Groupable = field(repr=False)

    def reduce(
        self,
        func: Callable[..., Any],
        dim: Dims = None,
        *,
        keep_attrs: bool | None = None,
        **kwargs: Any,
    ) -> Any:
        """Reduces each group with `func(values, axis=..., **kwargs)`, which runs at the nodes."""
        return self._reduce(user_functions.reduction(func, kwargs, keep_attrs), dim)

    def any(self, dim: Dims = None) -> Any:
        """Whether any element of each group is true."""
        return replace(self, _array=self._array.astype(bool)).max(dim)

    def all(self, dim: Dims = None) -> Any:
        """Whether all elements of each group are true."""
        return replace(self, _array=self._array.astype(bool)).min(dim)


@dataclass(frozen=True, eq=False)
class Keyed(Grouped, Elementwise):
    """An array grouped by keys whose groups are data. A group without elements gives NaN."""

    _in_xarray: ClassVar[type] = DataArrayGroupBy
    _keys: Sequence[Key] = field(repr=False)

    def __post_init__(self) -> None:
        if self._size > _MAX_GROUPS:
            raise RequestRefused(
                f"there would be {self._size} groups, above the limit of {_MAX_GROUPS}\n"
                "  Use groupby_bins, with fewer bins."
            )

    def _apply(self, function: str, operands: Sequence[Any], *args: Any, **kwargs: Any) -> Any:
        array, operands = self._ungrouped(operands)
        return array._apply(function, operands, *args, **kwargs)

    def fillna(self, value: Any) -> Any:
        """The elements, with their group's `value` in place of NaN."""
        array, (looked_up,) = self._ungrouped([value])
        return array.fillna(looked_up)

    def _ungrouped(self, operands: Sequence[Any]) -> tuple[Any, list[Any]]:
        """The array, and each of `operands` with a value for each of its elements."""
        key, *others = self._keys
        if others or key.is_binned or ((key := key.fetched()).numbers < 0).any():
            raise RequestRefused(
                "these groups can only be reduced\n"
                "  Otherwise group by one key, without bins, that has a label for each element."
            )
        self._array._check_has_labels_of(key.numbers)
        array = self._array._pinned(self._dims)
        return array, [array if own is self else self._looked_up(own, key) for own in operands]

    def _looked_up(self, operand: Any, key: Key) -> Any:
        """The value of `operand` for the group of each element. A sparse matrix picks it."""
        from gridshift.api.dataset import Lazy, as_lazy

        table = as_lazy(operand)
        if not isinstance(table, Lazy):
            return table
        table = table._each(lambda own: replace(own, source=own.source or self._array._source))
        labels = table.indexes.get(key.name)
        if labels is None or not labels.is_unique or not table._all_have([key.name]):
            raise RequestRefused(
                f"the other operand of a groupby needs the dimension {key.name!r}, with its labels"
            )
        if ((positions := labels.get_indexer(key.labels)) < 0).any():
            raise RequestRefused(f"the other operand lacks some of the labels of {key.name}")
        numbers = key.numbers.variable
        picks = Stencil(positions[numbers.values][..., None], np.ones(1))
        sizes = {str(dim): size for dim, size in numbers.sizes.items()}
        matrix = Matrix.of_stencils({key.name: picks}, {key.name: len(labels)}, sizes)
        looked_up = table._pinned([key.name])._each(
            lambda variable: sparse.weighted(variable, [matrix], "mean", keeps_float32=True)
        )
        if key.name in self._array.coords:
            return looked_up
        of_each = xr.Variable(numbers.dims, np.asarray(key.labels)[numbers.values], key.attrs)
        return looked_up._with_coordinates({key.name: of_each})

    @property
    def _size(self) -> int:
        return math.prod(len(key.labels) for key in self._keys)

    @property
    def _dims(self) -> tuple[str, ...]:
        """The dimensions of all keys."""
        return tuple(dict.fromkeys(dim for key in self._keys for dim in key.numbers.dims))

    @property
    def _joint_dim(self) -> str:
        """The dimension of all combinations of the keys' groups."""
        return " and ".join(key.name for key in self._keys)

    def _reduce(self, how: Aggregate, dim: Dims) -> Computation:
        array, dims = self._array, self._dims
        over = dims if dim is None else array.dims if dim is ... else as_names(dim)
        stacked = "_".join(["stacked", *dims])
        over = tuple(
            dict.fromkeys(new for old in over for new in (dims if old == stacked else [old]))
        )
        if not {*over} & {*dims} or not {*over} <= {*array.dims}:
            raise RequestRefused(f"dim must be among {array.dims}, and include one of {dims}")
        names = [key.name for key in self._keys]
        if len({*names}) < len(names) or {*names} & ({*array.dims} - {*over}):
            raise RequestRefused(
                f"the result would have one of the dimensions {names} twice\n  Rename the key."
            )
        is_whole = {*dims} <= {*over}
        if is_accumulated(how) and not (is_whole and self._is_better_listed()):
            reduced = self._accumulated(replace(how, over=over), is_whole)
        elif is_whole:
            reduced = self._listed(how, ... if dim is ... else over)
        else:
            raise RequestRefused(f"{how.names[0]} must reduce all of the key's dimensions {dims}")
        labelled = {name: self._labelled(own) for name, own in reduced._variables.items()}
        if how.functions[1:]:
            return Computation(labelled)._made_of(reduced)
        return reduced._changed(lambda name, _: labelled[name])  # type: ignore[no-any-return]

    def _is_better_listed(self) -> bool:
        """Whether the keys are small, or the values would not keep their type as floats."""
        if any(key.is_lazy for key in self._keys):
            return False
        like = self._array._template()
        arrays = like.data_vars.values() if isinstance(like, xr.Dataset) else [like]
        kinds = {array.dtype.kind for array in arrays}
        size = math.prod(like.sizes[dim] for dim in self._dims)
        limit = MAX_LISTED_ELEMENTS if kinds <= {*"fb"} else MAX_LISTABLE_ELEMENTS
        return size <= limit or not kinds <= {*"fbiu"}  # No map takes dates.

    def _labelled(self, variable: Variable) -> Variable:
        """`variable`, with the labelled dimension of each key in place of their joint one."""
        if self._keys[1:]:
            sizes = {key.name: len(key.labels) for key in self._keys}
            others = [dim for dim in variable.dims if dim != self._joint_dim]
            variable = variable.split(self._joint_dim, sizes).transposed([*others, *sizes])
        for key in self._keys:
            variable = key.labelling(variable)
        return variable

    def _listed(self, how: Aggregate, dim: Any) -> Any:
        """The reduction of the selected elements that have a group, by a key in the plan."""
        array, name = self._array, self._joint_dim
        numbers = joint_numbers([key.fetched() for key in self._keys]).rename(name)
        if not (has_group := numbers >= 0).any():
            raise RequestRefused(f"no element lies in a group of {name}")
        for key in self._keys:
            array._check_has_labels_of(key.numbers)
        array = array._pinned(numbers.dims)
        if numbers.ndim > 1:
            is_ordered = bool(how.replacement) or not _IN_ANY_ORDER.issuperset(how.names)
            cells, numbers = cells_of(numbers, array, is_ordered)

            def with_cells_last(variable: Variable) -> Variable:  # As xarray's `stack` has them.
                return variable.transposed(sorted(variable.dims, key=numbers.dims.__contains__))

            array = array.isel(cells)._each(with_cells_last)
        elif not has_group.all():
            inside = {self._dims[0]: has_group.values}
            array, numbers = array.isel(inside), numbers.isel(inside)
        if numbers.dims[0] in array.indexes:
            labels = array._coordinate(str(numbers.dims[0])).reset_coords(drop=True)
            numbers = numbers.assign_coords(labels.coords)
        if dim is not ...:
            dim = [*numbers.dims, *(own for own in dim if own not in self._dims)]
        reduced: Any = array._listed_by(numbers)._reduce(how, dim)
        if len(np.unique(numbers)) == self._size:
            return reduced
        if how.functions[1:]:
            raise RequestRefused("these groups take one reduction at a time\n  Merge the results.")
        return reduced.reindex({name: np.arange(self._size)})

    def _accumulated(self, how: Aggregate, is_whole: bool) -> Any:
        """The reduction by an accumulator for each group, in one pass."""
        array, name, size = self._array, self._joint_dim, self._size
        numbers, has_elements = None, None
        if known := [key for key in self._keys if not key.is_lazy]:
            array, joint = array._pinned(self._dims), joint_numbers(known)
            if is_whole and len(known) == len(self._keys):
                has_elements = np.bincount(joint.values.ravel() + 1, minlength=size + 1)[1:] > 0
                box = _box_of(joint >= 0)
                array, numbers = array.isel(box), _sent(joint.isel(box), size)
        if numbers is None:
            numbers = self._computed_numbers()
        in_dataset = array._in_xarray is xr.Dataset
        is_full = has_elements is not None and bool(has_elements.all())
        # Labels that were found in a lazy key all occur in it.
        keeps_types = is_full or (is_whole and not self._keys[1:] and self._keys[0].was_searched)
        needs_mask = how.min_count == "all" or ("sum" in how.names and not is_full)
        if how.functions[1:] and (needs_mask or not array._all_have(self._dims)):
            raise RequestRefused("these groups take one reduction at a time\n  Merge the results.")

        def reduce(variable: Variable) -> Variable:
            if not {*variable.dims} & {*self._dims} and not how.functions[1:]:
                reduced = static_variables.along_own_dims(variable, how, array._template)
                reduced = reduced.expanded(name, size)
                if is_whole and has_elements is None and not keeps_types:
                    count = Aggregate([{"name": "count"}], self._dims)
                    elements = _by_numbers(numbers, numbers, count, (name, size))
                    reduced = _masked(reduced, call("greater", [elements, 0]))
            else:
                by_numbers = _nan_if_empty if has_elements is None else _by_numbers
                reduced = by_numbers(variable, numbers, how, (name, size))
                reduced = _in_xarrays_type(reduced, variable, how) if keeps_types else reduced
            if has_elements is not None and not is_full and not how.functions[1:]:
                reduced = _masked(reduced, list_of(has_elements, (name,)))
            # A DataArray has the groups of a key along one dimension in that one's place.
            is_in_place = not in_dataset and not self._dims[1:]
            placed = [name if is_in_place and own in self._dims else own for own in variable.dims]
            order = [*[name] * in_dataset, *placed, *reduced.dims[1:], name]
            reduced = reduced.transposed([*dict.fromkeys(order)])
            return reduced.without_attributes() if how.bare else reduced

        reduced = array._each(reduce)
        reduced._drop_text_along(how.over)
        if in_dataset and how.bare:
            reduced._attributes = {}
        return reduced

    def _computed_numbers(self) -> Variable:
        """The number of each element's combination of groups, as the engine computes it."""
        joint: Variable | None = None
        for key in self._keys:
            size = len(key.labels)
            if key.is_lazy:
                own = key.numbers._operand("").relabel("drop_auxiliary")
            else:
                own = _sent(key.numbers, size)
                own = call("mask", [call("float32", [own]), call("less", [own, size])])
            joint = own if joint is None else call("add", [call("multiply", [joint, size]), own])
        assert joint is not None
        return joint


def _box_of(has_group: xr.DataArray) -> dict[Any, slice]:
    """The slices that leave out the ends of dimensions where no element has a group."""
    box: dict[Any, slice] = {}
    for dim, size in has_group.sizes.items():
        along = has_group.any([other for other in has_group.dims if other != dim]).values
        start, stop = int(along.argmax()), size - int(along[::-1].argmax())
        box |= {dim: slice(start, stop)} if (start, stop) != (0, size) else {}
    return box


def _sent(numbers: xr.DataArray, size: int) -> Variable:
    """`numbers` as a literal of the smallest unsigned type, in which -1 exceeds all groups."""
    return list_of(numbers.values.astype(np.min_scalar_type(size)), tuple(map(str, numbers.dims)))


def _by_numbers(
    variable: Variable, numbers: Variable, how: Aggregate, groups: tuple[str, int]
) -> Variable:
    """`how` of each of the `groups` of `variable`: a dimension, which comes first, and its size."""
    (name, size), (values, numbers) = groups, in_one_source([variable, numbers])
    dims = dict.fromkeys([*values.dims, *numbers.dims])
    skips_nothing = how.min_count == "all" and how.names != ("count",)
    own = replace(how, over=tuple(dim for dim in how.over if dim in dims))
    node = replace(own, min_count=None if how.min_count == "all" else how.min_count).node(
        values.node, numbers.node
    )
    node = replace(node, fields={**node.fields, "numbered": {"dim": name, "size": size}})
    left = (name, *(dim for dim in dims if dim not in how.over))
    statistics = how.names if how.names[1:] else ()
    reduced = replace(values, node=node, dims=left, is_boolean=False, statistics=statistics)
    return _without_spoiled(reduced, variable, numbers, how, groups) if skips_nothing else reduced


def _nan_if_empty(
    variable: Variable, numbers: Variable, how: Aggregate, groups: tuple[str, int]
) -> Variable:
    """Like `_by_numbers`, but the count and the sum of a group without elements are NaN.

    Those of a group whose elements are all missing stay 0. To tell the two apart in one pass, a
    missing element is summed as 0, and a sum needs one term (journal 4650).
    """
    reduced = _by_numbers(variable, numbers, how, groups)
    is_missing = call("isnan", [variable])
    if how.names == ("count",):
        terms = call("float32", [call("invert", [is_missing])])
    elif how.names != ("sum",) or how.min_count not in (None, 0, "all"):
        return reduced
    elif how.min_count == "all":  # A missing element must still spoil its sum.
        terms = variable
    else:
        terms = call("where", [is_missing, 0, variable])
    sums = _by_numbers(terms, numbers, Aggregate([{"name": "sum"}], how.over, min_count=1), groups)
    if terms is variable:
        sums = _without_spoiled(sums, variable, numbers, how, groups)
    return sums.with_quantity(reduced)


def _without_spoiled(
    reduced: Variable,
    variable: Variable,
    numbers: Variable,
    how: Aggregate,
    groups: tuple[str, int],
) -> Variable:
    """The `reduced` groups of `variable`, with NaN for those that have a missing element."""
    gaps = Aggregate([{"name": "sum"}], how.over)
    missing = _by_numbers(call("isnan", [variable]), numbers, gaps, groups)
    return _masked(reduced, call("equal", [missing, 0]))


def _in_xarrays_type(reduced: Variable, variable: Variable, how: Aggregate) -> Variable:
    """The `reduced` groups of `variable`, none of which is empty, as counts or booleans."""
    is_of_booleans = variable.is_boolean and not how.min_count
    if how.names == ("count",) or (is_of_booleans and how.names == ("sum",)):
        return call("int64", [reduced]).with_quantity(reduced)
    if is_of_booleans and how.names in (("min",), ("max",)):
        # The step through integers fails the job if a group has become empty since it was planned.
        flags = call("bool", [call("int64", [reduced])])
        return replace(flags.with_quantity(reduced), is_boolean=True)
    return reduced


def _masked(variable: Variable, condition: Variable) -> Variable:
    return call("mask", [variable, condition]).with_quantity(variable)
