"""Lazy Datasets and DataArrays. Each call adds a node to a graph, and reads no data."""

from __future__ import annotations

import contextlib
import copy
from collections.abc import Callable, ItemsView, Iterable, Iterator, KeysView, Mapping, Sequence
from dataclasses import replace
from types import MappingProxyType
from typing import (
    Any,
    ClassVar,
    Literal,
    NoReturn,
    Self,
    cast,
    overload,
)

import xarray as xr

from gridshift.api import (
    coordinates,
    expressions,
    joins,
    static_variables,
    statistics,
    user_functions,
)
from gridshift.api.computation import Computation
from gridshift.api.grouping import GroupBy
from gridshift.api.indexers import chunk_rule
from gridshift.api.logical_plan import Node
from gridshift.api.map_blocks import MapBlocks
from gridshift.api.operands import in_one_source, literal
from gridshift.api.reductions import Dims, is_false
from gridshift.api.registry import reductions
from gridshift.api.rolling import AlongSeries
from gridshift.api.schema import ArraySchema
from gridshift.api.selections import years_need_numbers
from gridshift.api.shorthands import ArrayShorthands, Shorthands
from gridshift.api.variable import Aggregate, Variable
from gridshift.errors import RequestRefused

_NO_RENAMING = (
    "only data variables can be renamed\n  Rename dimensions and coordinates in the result."
)


class Lazy(Shorthands, AlongSeries):
    """What Datasets and DataArrays share. Run as it is, a selection is a plain rechunk."""

    @classmethod
    def _of(cls, variables: Mapping[str, Variable], joint: Node | None = None) -> Self:
        lazy = cls.__new__(cls)
        Computation.__init__(lazy, variables, joint)
        return lazy

    @property
    def dims(self) -> tuple[str, ...]:
        """The dimensions, without those of which one index or one number was selected."""
        forms = [variable.form for variable in self._written.values()]
        return tuple(dict.fromkeys(form.shown(dim) for form in forms for dim in form.dims))

    def __getattr__(self, name: str) -> Any:
        """A reduction, or else a variable or a coordinate: as in xarray, methods come first."""
        # `copy` and notebooks ask for private names, for which the engine need not be asked.
        if not name.startswith("_") and name not in reductions():
            if isinstance(self, Dataset) and name in self._written:
                return self[name]
            if not hasattr(self._in_xarray, name):
                if name in {*self._template().coords, *self.sizes}:
                    return self._coordinate(name)
                if name in self.attrs:
                    return self.attrs[name]
        return super().__getattr__(name)

    def chunk(self, chunks: Mapping[str, Any] | int | None = None, **by_name: Any) -> Self:
        """Sets the tiles: a length, -1 for all, or for time "year", "month" or "day".

        Lengths count from the start of the selection. A `TimeResampler` works as a period. None
        and "auto" leave a dimension as it is. One length alone stands for every dimension.
        """
        named = chunks if isinstance(chunks, Mapping) else dict.fromkeys(self.dims, chunks)
        given = [
            (dim, chunk)
            for dim, chunk in {**named, **by_name}.items()
            if chunk not in (None, "auto")
        ]
        rules = {self._stored(dim): chunk_rule(chunk) for dim, chunk in given}

        def rechunk(variable: Variable) -> Variable:
            own = {dim: rule for dim, rule in rules.items() if self._applies(dim, variable)}
            return (
                replace(variable, node=variable.node.then("rechunk", chunks=own))
                if own
                else variable
            )

        return (
            self._each(rechunk, lambda joint: joint.then("rechunk", chunks=rules))
            if rules
            else self
        )

    def weighted(self, weights: xr.DataArray | DataArray) -> statistics.Weighted[Self]:
        """Weights for `mean` and `sum`, such as `np.cos(np.deg2rad(ds.lat))`."""
        if not isinstance(weights, xr.DataArray | DataArray) or not weights.dims:
            raise RequestRefused("the weights must be a DataArray that has a dimension")
        if isinstance(weights, xr.DataArray) and weights.isnull().any():
            raise RequestRefused("the weights have missing values\n  Use weights.fillna(0).")
        lazy = as_lazy(weights)
        if "year" in weights.dims:
            self, lazy = self._with_numbered_years(), lazy._with_numbered_years()

        def reduce(statistic: statistics.Statistic, dim: Dims, skipna: Any, keep: bool) -> Any:
            # Where missing values are skipped, a product with a missing weight is skipped too.
            must_fill = is_false(skipna) and isinstance(weights, DataArray)
            factors = (lazy.fillna(0) if must_fill else lazy)._operand("")
            # A variable that lacks a dimension must not give the Dataset the weights' label of it.
            selected = {dim for own in self._variables.values() for dim in own.form.scalars}

            def of(_: str, own: Variable) -> Variable:
                dims = tuple(dict.fromkeys([*own.form.dims, *factors.form.dims]))
                over = dims if dim is None or dim is ... else self._reduced_dims(dim)
                how = Aggregate([], over, min_count="all" if is_false(skipna) else None)
                # A statistic has several steps, and a later one would bring back a dropped label.
                by = factors.without_scalars(selected - own.form.scalars)
                x, by = expressions.with_agreed_labels([own, by])
                result, like = in_one_source([statistic(x, by, how), own])
                return result.with_quantity(like if keep else None)

            return self._changed(of)

        return statistics.Weighted(reduce)

    def diff(self, dim: str, n: int = 1, *, label: Literal["upper", "lower"] = "upper") -> Self:
        """The difference of neighbours along `dim`, taken `n` times."""
        if n < 0 or label not in ("upper", "lower") or dim not in self.dims:
            raise RequestRefused(
                f'diff takes one of {self.dims}, an n of 0 or more, and "upper" or "lower"'
            )

        def of(name: str, own: Variable) -> Variable:
            if self._stored(dim) not in own.form.dims:
                return own
            differences = own
            for _step in range(n):
                differences = statistics.difference(differences, self._stored(dim), label)
            scale = str(self._describe().parts[name][name].attrs.get("units_metadata"))
            changed = {"units_metadata": "temperature: difference"}
            is_temperature = n > 0 and scale.startswith("temperature:")
            return differences.with_quantity(own, changed if is_temperature else None)

        return self._changed(of)

    def polyfit(self, dim: str, deg: int, skipna: bool | None = None) -> Dataset:
        """The least-squares line along `dim`. As in xarray, a slope in time is per nanosecond."""
        if deg != 1 or dim not in self.dims:
            raise RequestRefused(
                f"polyfit takes one of {self.dims}, and only deg=1\n"
                "  For another degree, compute the array first, or use gridshift.apply_ufunc."
            )
        self, stored, labels = self._pinned([dim]), self._stored(dim), self._coordinate(dim)
        return Dataset._of(
            {
                (f"{name}_" if isinstance(self, Dataset) else "")
                + "polyfit_coefficients": statistics.linear_fit(own, labels, stored, skipna)
                for name, own in self._variables.items()
                if stored in own.form.dims
            }
        )

    def _changed(self, change: Callable[[str, Variable], Variable]) -> Self:
        """The same object with each variable changed, which is given with its name."""
        changed = copy.copy(self)
        Computation.__init__(
            changed, {name: change(name, it) for name, it in self._variables.items()}
        )
        return changed

    def reduce(
        self,
        func: Callable[..., Any],
        dim: Dims = None,
        *,
        keep_attrs: bool | None = None,
        **kwargs: Any,
    ) -> Self:
        """Reduces `dim` with `func(values, axis=..., **kwargs)`, which runs at the nodes.

        It gets NumPy arrays that are whole along `dim`, and may have any part of the others.
        `gridshift.function` sets limits on its memory and time.
        """
        how = user_functions.reduction(func, kwargs, keep_attrs, passes_axis=dim not in (None, ...))
        return cast(Self, self._reduce(how, dim))

    def map_blocks(
        self,
        func: Callable[..., Any],
        args: Sequence[Any] = (),
        kwargs: Mapping[str, Any] | None = None,
        template: Any = None,
    ) -> Any:
        """Calls `func(block, *args, **kwargs)` at the nodes, on each chunk as an xarray object.

        The chunks are those that `chunk` has set, and are whole along all other dimensions.
        `template`, an xarray object or a lazy one, has the shape, the labels and the attributes of
        the result. Without it, `func` is first called here on an empty block.
        """
        call = MapBlocks(func, [self, *args], kwargs or {}, template)
        if isinstance(call.template, xr.Dataset):
            return Dataset._of(call.variables())
        array = DataArray._of(call.variables())
        array._is_named = call.template.name is not None
        return array

    def _stored(self, shown: str) -> str:
        """The engine's name for the dimension that xarray calls `shown`."""
        forms = [variable.form for variable in self._variables.values()]
        if any(shown in form.dims and form.shown(shown) == shown for form in forms):
            return shown
        renamed = {form.shown(dim): dim for form in forms for dim in form.periods}
        if shown not in renamed and shown in renamed.values():
            raise RequestRefused(f"there is no dimension {shown!r}; choose from {self.dims}")
        return renamed.get(shown, shown)

    def _applies(self, dim: str, variable: Variable) -> bool:
        """Whether to pass a call about `dim` on. If no variable has it, the engine says so."""
        others = self._variables.values()
        return dim in variable.form.dims or not any(dim in own.form.dims for own in others)

    def _each(
        self, change: Callable[[Variable], Variable], jointly: Callable[[Node], Node]
    ) -> Self:
        changed = copy.copy(self)
        changed._variables = {name: change(own) for name, own in self._variables.items()}
        changed._joint = self._joint and jointly(self._joint)
        return changed

    def _reduce(self, how: Aggregate, dim: Dims) -> Computation:
        over = self._reduced_dims(dim)
        if not how.functions or not over:
            raise RequestRefused("a reduction needs at least one operation and one dimension")
        if how.grouped and how.grouped.dim not in over:
            raise RequestRefused(f"after resample or groupby, dim must include {how.grouped.dim!r}")
        how = replace(how, over=over)
        if how.gives_labels() and over[0] in self.coords:
            how = replace(how, of_float32_labels=self.coords[over[0]].dtype == "float32")
        lacking = [
            name
            for name, own in self._variables.items()
            if not all(map(own.has, over)) or (how.grouped and how.grouped.dim not in own.form.dims)
        ]
        if lacking and all(any(own.has(dim) for own in self._variables.values()) for dim in over):
            return self._reduce_unlike(how, lacking)
        reduced = self._each(lambda own: own.aggregate(how, isinstance(self, Dataset)), how.node)
        scalars = {dim for own in self._variables.values() for dim in own.form.scalars}
        if self._joint and (self._joint.is_grouped() or scalars & {*over, *how.new_coordinates()}):
            reduced._joint = None  # What the variables' own nodes read may have been rewritten.
        reduced._joint = None if how.replacement else reduced._joint
        return Computation(reduced._variables, reduced._joint) if how.functions[1:] else reduced

    def _reduce_unlike(self, how: Aggregate, lacking: Sequence[str]) -> Computation:
        """`how` of a Dataset, in which the variables `lacking` do not have all its dimensions."""
        groups = None
        if (grouping := how.grouped) and not all(
            grouping.dim in own.form.dims for own in self._variables.values()
        ):
            self = self._pinned([grouping.dim])
            name, first = next(
                (name, own)
                for name, own in self._variables.items()
                if grouping.dim in own.form.dims
            )
            first = static_variables.reduce(
                name, first, replace(how, functions=how.functions[:1]), None
            )
            groups = static_variables.groups_of(first, grouping, self._coordinate(grouping.dim))
        reduced = self._changed(
            lambda name, own: (
                static_variables.reduce(name, own, how, groups)
                if name in lacking
                else own.aggregate(how, in_dataset=True)
            )
        )
        return Computation(reduced._variables) if how.functions[1:] else reduced

    def _reduced_dims(self, dim: Dims) -> tuple[str, ...]:
        shown = self.dims if dim is None or dim is ... else (dim,) if isinstance(dim, str) else dim
        return tuple(map(self._stored, shown))

    def _apply(
        self,
        function: str,
        operands: Sequence[Any],
        order: Sequence[int] | None = None,
        named: str = "first",
    ) -> Any:
        conflicts = coordinates.in_conflict(operands)
        given = operands = [as_lazy(operand) for operand in operands]
        if grouped := [operand for operand in operands if isinstance(operand, GroupBy)]:
            operands = grouped[0]._ungrouped(function, operands)
        if named == "common" and function in expressions.COMPARISONS:
            # In xarray the operand to the right may do the comparing, and its dimensions then lead.
            order = sorted((0, 1), key=lambda at: not isinstance(given[at], GroupBy))
            order.sort(key=lambda at: not isinstance(operands[at], Dataset))
        is_ufunc = named == "first" and function not in ("where", "mask")
        datasets = [operand for operand in operands if isinstance(operand, Dataset)]
        lazies = [operand for operand in operands if isinstance(operand, Lazy)]
        if years_need_numbers([own for lazy in lazies for own in lazy._variables.values()]):
            operands = [o._with_numbered_years() if isinstance(o, Lazy) else o for o in operands]

        def of_variable(name: str) -> Variable:
            each = [
                operand._operand(name) if isinstance(operand, Lazy) else operand
                for operand in operands
            ]
            result = expressions.call(function, each, order).without_coordinates(conflicts)
            if not grouped:
                return result
            place = next(at for at, operand in enumerate(given) if operand is grouped[0])
            # A ufunc is applied to each group, and only a DataArray is put in order again.
            earlier = each[: place * bool(datasets)] if is_ufunc else None
            return grouped[0]._in_xarrays_order(result, each[place], earlier)

        if datasets:
            shared = [
                name for name in datasets[0] if all(name in other._written for other in datasets)
            ]
            of_variables = Dataset._of_unjoined if datasets[1:] else Dataset._of
            return of_variables({name: of_variable(name) for name in shared})
        ordered = [operands[place] for place in order or range(len(operands))]
        arrays = [operand for operand in ordered if isinstance(operand, DataArray)]
        first = next(array for array in arrays if array._source or array.name)
        result = DataArray._of({next(iter(first._variables)): of_variable("")})
        names = {array.name for array in (arrays if named == "common" else arrays[:1])}
        result._is_named = len(names) == 1 and None not in names
        return result

    def _operand(self, name: str) -> Variable:
        """What takes part in the variable `name` of a function's result."""
        return (
            self._variables[name]
            if isinstance(self, Dataset)
            else next(iter(self._variables.values()))
        )


class DataArray(Lazy, ArrayShorthands, ArraySchema):
    """One lazy variable."""

    _in_xarray: ClassVar[type] = xr.DataArray
    _is_named = True

    @property
    def name(self) -> str | None:
        """The name. If it is None, as for `u + v`, the first operand's is used in the result."""
        return next(iter(self._variables)) if self._is_named else None

    def rename(self, name: str) -> DataArray:
        """The same array under another name."""
        if isinstance(name, Mapping):
            raise RequestRefused(_NO_RENAMING)
        renamed = DataArray._of(Dataset({name: self})._variables)
        return self._share_with(renamed, {name: next(iter(self._written))})

    def assign_attrs(self, attrs: Mapping[str, Any] | None = None, **by_name: Any) -> DataArray:
        """The same values with more attributes, such as the `units` that an expression lacks."""
        given = user_functions.plain_attributes({**(attrs or {}), **by_name})

        def of(_: str, own: Variable) -> Variable:
            return replace(own.with_quantity(own, given), form=replace(own.form, bare=False))

        return self._changed(of)

    def to_dataset(self, *, name: str | None = None) -> Dataset:
        """A Dataset that has only this array."""
        return Dataset({name or self.name: self})

    def __getitem__(self, key: str) -> xr.DataArray:
        """A coordinate, or a part of its dates such as "time.month", as xarray gives it."""
        if not isinstance(key, str):
            raise RequestRefused("a lazy array has no positional indexing\n  Use isel or sel.")
        return self._coordinate(key)

    def _place(self, path: str) -> tuple[str, str]:
        return "", coordinates.stored_name(path, self._written[path])

    def _unwrap(self, combined: xr.Dataset) -> xr.DataArray:
        array = combined[self._place(next(iter(self._variables)))[1]]
        array.name = self.name
        return array

    def __float__(self) -> NoReturn:
        raise RequestRefused("a lazy array has no value yet\n  Call compute() first.")

    __int__ = __float__

    def __bool__(self) -> NoReturn:
        raise RequestRefused(
            "a lazy array is neither true nor false\n"
            "  Combine conditions with &, | and ~, and choose values with where."
        )


class Dataset(Lazy):
    """Several lazy variables, which one job computes together."""

    _in_xarray: ClassVar[type] = xr.Dataset

    def __init__(self, data_vars: Mapping[Any, DataArray]) -> None:
        for name, array in data_vars.items():
            if not isinstance(name, str) or "/" in name or not isinstance(array, DataArray):
                raise RequestRefused(
                    f"cannot name a {type(array).__name__} {name!r}\n"
                    "  A variable needs a name without a slash, and must be one lazy DataArray."
                )
        variables = {name: array._operand(name) for name, array in data_vars.items()}
        super().__init__(coordinates.without_disputed_labels(variables))
        self._joined = None

    @classmethod
    def _of_unjoined(cls, variables: Mapping[str, Variable]) -> Dataset:
        """The Dataset of `variables` whose labels may differ."""
        dataset = cls._of(coordinates.without_disputed_labels(variables))
        dataset._joined = None
        return dataset

    def _join(self) -> dict[str, Variable]:
        return joins.joined(self, DataArray)

    def __iter__(self) -> Iterator[str]:
        return iter(self._written)

    def __contains__(self, name: object) -> bool:
        """Whether there is a variable or a coordinate of that name."""
        return name in self._written or name in self._template().coords

    def __dir__(self) -> list[str]:
        return [*super().__dir__(), *self._written]

    def __len__(self) -> int:
        return len(self._written)

    def keys(self) -> KeysView[str]:
        """The names of the variables."""
        return self._written.keys()

    def items(self) -> ItemsView[str, DataArray]:
        """The variables with their names."""
        return self.data_vars.items()

    @property
    def data_vars(self) -> Mapping[str, DataArray]:
        """The lazy variables, by name."""
        return MappingProxyType({name: self[name] for name in self})

    @overload
    def __getitem__(self, key: str) -> DataArray: ...
    @overload
    def __getitem__(self, key: list[str]) -> Dataset: ...
    def __getitem__(self, key: str | list[str]) -> Any:
        """One variable as a `DataArray`, a list of them as a `Dataset`, or a coordinate.

        A coordinate, or a part of its dates such as "time.month", is an `xarray.DataArray`.
        """
        if isinstance(key, str) and key not in self._written:
            with contextlib.suppress(KeyError):
                return self._coordinate(key)
        names = (key,) if isinstance(key, str) else tuple(key)
        if not names or not set(names) <= set(self):
            raise RequestRefused(f"there is no variable {key!r}; choose from {list(self)}")
        chosen = {name: self._variables[name] for name in names}
        if isinstance(key, str):
            return self._share_with(DataArray._of(chosen))
        joint = self._joint and self._joint.scanning(names)
        return self._share_with(Dataset._of(chosen, joint))

    def assign(self, variables: Mapping[str, Any] | None = None, **by_name: Any) -> Dataset:
        """The Dataset with more variables. Each is a DataArray, or a function of the Dataset.

        As in xarray, every function gets the Dataset as it was before the call.
        """
        original = self
        for name, given in {**(variables or {}), **by_name}.items():
            added = Dataset({name: given(original) if callable(given) else given})
            added = Dataset({name: joins.in_order_of(self, added[name])})
            self = Dataset._of_unjoined(self._written | added._written)
        return self

    def fillna(self, value: Any) -> Self:
        """The elements, with `value` in place of NaN. A variable that `value` lacks is kept."""
        return self._of(self._variables | super().fillna(value)._variables)

    def drop_vars(self, names: str | Iterable[str]) -> Dataset:
        """The Dataset without some of its data variables."""
        dropped = self[[names] if isinstance(names, str) else list(names)]
        return self[[name for name in self if name not in dropped._written]]

    def rename(self, name_dict: Mapping[str, str] | None = None, **by_name: str) -> Dataset:
        """The Dataset with other names for some of its data variables."""
        names = {**(name_dict or {}), **by_name}
        if not names.keys() <= self.keys():
            raise RequestRefused(_NO_RENAMING)
        renamed = {
            names.get(name, name): DataArray._of({name: own}) for name, own in self._written.items()
        }
        if len(renamed) < len(self):
            raise RequestRefused("two of the variables would have the same name")
        return Dataset(renamed)

    def __setitem__(self, name: str, array: DataArray) -> None:
        if name not in self._written and name in {*self.coords, *self.dims}:
            raise RequestRefused(f"{name} is a coordinate\n  Use assign_coords.")
        self._written, self._joined, self._joint = self.assign({name: array})._written, None, None
        self._stop_sharing(name)


def as_lazy(operand: Any) -> Any:
    """An xarray object that has dimensions as a lazy one. Any other `operand` stays as it is."""
    if isinstance(operand, xr.Dataset):
        arrays = {name: as_lazy(array) for name, array in operand.data_vars.items()}
        return Dataset._of(Dataset(arrays)._written)  # xarray has joined their labels.
    if not isinstance(operand, xr.DataArray) or not operand.ndim:
        return operand
    array = DataArray._of({str(operand.name or "values"): literal(operand)})
    array._is_named = operand.name is not None
    return array
