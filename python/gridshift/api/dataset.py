"""Lazy Datasets and DataArrays. Each call adds a node to a graph, and reads no data."""

from __future__ import annotations

import contextlib
import copy
import functools
from collections.abc import (
    Callable,
    Mapping,
    Sequence,
)
from typing import (
    Any,
    ClassVar,
    Literal,
    Self,
    cast,
    overload,
)

import xarray as xr

from gridshift.api import (
    carried,
    joins,
    statistics,
    views,
)
from gridshift.api.alignment import for_arithmetic
from gridshift.api.coarsen import Coarsenable
from gridshift.api.combining import as_one_array
from gridshift.api.computation import Computation, template_of
from gridshift.api.expressions import call
from gridshift.api.grouping import GroupBy
from gridshift.api.in_memory import OrXarrays
from gridshift.api.indexers import as_names
from gridshift.api.interpolation import Interpolating
from gridshift.api.left_operands import accept_lazy_operands
from gridshift.api.map_blocks import MapBlocks
from gridshift.api.operands import LITERAL_NAME, literal, without_coordinates_of
from gridshift.api.positions import Positions
from gridshift.api.reductions import Dims, NotSupported, is_false
from gridshift.api.registry import reductions
from gridshift.api.regridding import Regridding
from gridshift.api.rolling import AlongSeries
from gridshift.api.shorthands import ArrayShorthands, Shorthands
from gridshift.api.stacked_index import check_stacks_agree
from gridshift.api.units import without
from gridshift.api.updating import Updating, check_names
from gridshift.api.values import ArrayValues, Values
from gridshift.api.variable import Aggregate, Variable
from gridshift.api.weighted_regions import WeightedRegions
from gridshift.api.xarray_methods import InXarray
from gridshift.errors import RequestRefused
from gridshift.escape import escape

accept_lazy_operands()

_OF_TEMPLATE = ("dtypes", "get_axis_num", "get_index", "info", "xindexes")
"""What xarray can tell without the values."""


class Lazy(
    Shorthands,
    AlongSeries,
    Positions,
    Values,
    Coarsenable,
    Interpolating,
    Regridding,
    metaclass=OrXarrays,
):
    """What Datasets and DataArrays share. Run as it is, a selection is a plain rechunk."""

    def __getattr__(self, name: str) -> Any:
        """A reduction, or else a variable or a coordinate: as in xarray, methods come first."""
        # `copy` and notebooks ask for private names, for which the engine need not be asked.
        if not name.startswith("_") and name not in reductions():
            if InXarray(self).has(name):
                return getattr(InXarray(self.copy()), name)
            if isinstance(self, Dataset) and name in self._written:
                return self[name]
            if name in self._unreadable:
                raise NotSupported(
                    escape(f"{name} cannot be read: {self._unreadable[name].reason}")
                )
            if name in _OF_TEMPLATE and hasattr(self._in_xarray, name):
                return getattr(self._template(), name)
            if not hasattr(self._in_xarray, name):
                if name in {*self._template().coords, *self.sizes}:
                    return self._coordinate(name)
                if isinstance(self, Dataset) and name in self._describe().companions:
                    return self[name]
                if name in self.attrs:
                    return self.attrs[name]
        return super().__getattr__(name)

    def weighted(self, weights: xr.DataArray | DataArray) -> statistics.Weighted[Self]:
        """Weights for `mean` and `sum`, such as `np.cos(np.deg2rad(ds.lat))`."""
        if not isinstance(weights, xr.DataArray | DataArray):
            raise RequestRefused("the weights must be a DataArray")
        if isinstance(weights, xr.DataArray) and weights.isnull().any():
            raise RequestRefused("the weights have missing values\n  Use weights.fillna(0).")
        self, weights = for_arithmetic([self._meeting(weights), weights], join="inner")
        scalars: set[Any] = set()
        if isinstance(self, Dataset):  # As in xarray, its own coordinates hold.
            scalars = (self.coords.keys() & weights.dims) - {*self.dims}
            self = self._pinned((), scalars)
            weights = weights.drop_vars([*(weights.coords.keys() & self.coords) - {*weights.dims}])
        self, weights = joins.without_carried_conflicts([self, weights])

        @functools.cache
        def dense_weights() -> Variable:
            lazy = as_lazy(weights, beside=[self])
            factors = lazy._operand("") if isinstance(lazy, Lazy) else literal(lazy)
            return call("checked_weight", [factors]) if isinstance(weights, DataArray) else factors

        def reduce(statistic: statistics.Statistic, dim: Dims, skipna: Any, keep: bool) -> Any:
            named = None if dim is None or dim is ... else self._reduced_dims(dim)
            # In xarray a NaN that is not skipped also spoils the regions in which it has no weight.
            may_be_sparse = isinstance(weights, xr.DataArray) and not is_false(skipna)
            regions = WeightedRegions.of(self, weights, named or ()) if may_be_sparse else None
            array = self._pinned(regions.matrix.old) if regions else self

            def of(name: str, _: Variable) -> Variable:
                x = array._operand(name)
                if regions and regions.matrix.old.keys() <= {*x.dims}:
                    return regions.reduce(statistic, x).with_quantity(x if keep else None)
                factors = dense_weights()
                known = {*self.dims, *factors.dims}
                dims = tuple(dict.fromkeys([*x.dims, *factors.dims]))
                over = tuple(it for it in named or dims if it in dims or it not in known)
                least = "all" if is_false(skipna) else None
                how = Aggregate([], over, min_count=least, is_total=named is None)
                result = statistics.weighted(statistic, x, factors, how)
                return result.with_quantity(x if keep else None)

            reduced = self._changed(of)
            lost = {name: self.coords[name].variable for name in scalars - {*reduced.dims}}
            return reduced._with_coordinates(lost) if lost else reduced

        return statistics.Weighted(
            reduce, InXarray(self.copy(), [("weighted", {"weights": weights})])
        )

    def polyfit(
        self, dim: str, deg: int, skipna: bool | None = None, *more: Any, **options: Any
    ) -> Dataset:
        """The least-squares polynomial along `dim`. As in xarray, time counts in nanoseconds.

        A line without further `options` comes from exact sums. Anything else is xarray's own fit.
        """
        if deg != 1 or more or options or dim not in self.dims:
            return cast(Dataset, InXarray(self).polyfit(dim, deg, skipna, *more, **options))
        self, labels = self._pinned([dim]), self._coordinate(dim)
        return Dataset._of(
            {
                (f"{name}_" if isinstance(self, Dataset) else "")
                + "polyfit_coefficients": statistics.linear_fit(own, labels, dim, skipna)
                for name, own in self._variables.items()
                if dim in own.dims
            }
        )._made_of(self)

    def curvefit(self, coords: Any, func: Any, reduce_dims: Any = None, **options: Any) -> Any:
        """xarray's fit of `func` by SciPy, which runs at the nodes as your own function does."""
        from gridshift.api.apply import apply

        listed = [coords] if isinstance(coords, str | xr.DataArray) else coords
        each = (self[own] if isinstance(own, str) else own for own in listed)  # type: ignore[index]
        along = [*(str(dim) for own in each for dim in own.dims), *as_names(reduce_dims or ())]
        fit = self._in_xarray.curvefit  # type: ignore[attr-defined]
        return apply(fit, self, coords, func, reduce_dims, along=dict.fromkeys(along), **options)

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
        the result. Without it, `func` is first called here on an empty block. The result has
        `units` only if `func` sets them.
        """
        call = MapBlocks(func, [self._meeting(*args), *args], kwargs or {}, template)
        if isinstance(call.template, xr.Dataset):
            return Dataset._of(call.variables())._made_of(self)
        array = DataArray._of(call.variables())
        array._is_named = call.template.name is not None
        return array

    def _coordinate(self, name: str) -> Any:
        """A coordinate that would have to be computed is a lazy array."""
        host, own = carried.of_all(self._variables.values()).get(name, (None, None))
        if not (host and own and isinstance(own.origin, Variable)) or own.lost_in:
            return super()._coordinate(name)
        labelled = [key for key, it in self.coords.variables.items() if {*it.dims} <= {*own.dims}]
        array = DataArray._of({name: own.variable(host).with_coordinates(labelled, of=host)})
        array._is_coordinate = True
        return array

    def _renamed(self, names: Mapping[str, str]) -> Self:
        new = xr.Dataset(coords=dict.fromkeys(names.values(), 0))
        self = joins.without_lost_coordinates(self, [new])
        return super()._renamed(names)

    def _apply(
        self,
        function: str,
        operands: Sequence[Any],
        order: Sequence[int] | None = None,
        named: str = "first",
    ) -> Any:
        from gridshift.api.operating import of_elements

        return of_elements(function, operands, order, named)


class DataArray(Lazy, ArrayShorthands, ArrayValues):
    """One lazy variable."""

    _in_xarray: ClassVar[type] = xr.DataArray
    _is_named = True

    def __init__(self, *_: Any, **__: Any) -> None:
        raise RequestRefused(
            "a lazy DataArray comes from gridshift.source\n"
            "  Give one other labels with rename and assign_coords."
        )

    @property
    def name(self) -> str | None:
        """The name. If it is None, as for `u + v`, the first operand's is used in the result."""
        return next(iter(self._variables)) if self._is_named else None

    def rename(
        self, new_name_or_name_dict: str | Mapping[str, str] | None = None, **by_name: str
    ) -> DataArray:
        """The same array under another name, or with other names of dimensions and coordinates."""
        if by_name or isinstance(new_name_or_name_dict, Mapping):
            self._expected("rename", lambda x: x.rename(new_name_or_name_dict, **by_name))
            return self._renamed(by_name or cast(Mapping[str, str], new_name_or_name_dict))
        name, old_name = new_name_or_name_dict, next(iter(self._written))
        renamed = DataArray._of(Dataset({old_name if name is None else name: self})._variables)
        renamed._is_named = name is not None
        return self._share_with(renamed, {next(iter(renamed._written)): old_name})

    def drop_vars(self, names: Any, *, errors: Literal["raise", "ignore"] = "raise") -> DataArray:
        """The array without some of its coordinates."""
        names = as_names(names(self) if callable(names) else names)
        self._expected("drop", lambda x: x.drop_vars(names, errors=errors))
        return self._share_with(self._without_coordinates(self.coords.keys() & names))

    def reset_coords(self, names: Any = None, *, drop: bool = False) -> Any:
        """A Dataset in which these coordinates are variables, or with `drop` the array without."""
        if not drop:
            return self.to_dataset().reset_coords(names)
        reset = self._as_xarray_does("reset_coords", lambda x: x.reset_coords(names, drop=True))
        return self._share_with(reset)

    def __setattr__(self, name: str, value: Any) -> None:
        if name != "name":
            return super().__setattr__(name, value)
        renamed = self.rename(value)
        self._become(renamed)
        renamed._share_with(self)

    def to_dataset(
        self, dim: str | None = None, *, name: str | None = None, promote_attrs: bool = False
    ) -> Dataset:
        """A Dataset that has only this array, or a variable for each label of `dim`."""
        if promote_attrs:
            promoted = self.to_dataset(dim, name=name)
            promoted.attrs = self.attrs
            return promoted
        if dim is None:
            return Dataset({name or self.name: self})
        labels = self._expected("make a Dataset", lambda x: x.to_dataset(dim, name=name))
        each = (self._pinned([dim]).isel({dim: at}, drop=True) for at in range(self.sizes[dim]))
        return Dataset(dict(zip(labels, each, strict=True)))

    @overload
    def __getitem__(self, key: str) -> xr.DataArray: ...
    @overload
    def __getitem__(self, key: Any) -> Any: ...
    def __getitem__(self, key: Any) -> Any:
        """A coordinate, a part of its dates such as "time.month", or a selection by position."""
        return self._coordinate(key) if isinstance(key, str) else self._at(key)

    def _place(self, path: str) -> tuple[str, str]:
        """A store keeps a coordinate's name for it: `where(x.lat > 0, x, 0)` is named lat."""
        variable = self._written[path]
        is_taken = path in {*self.dims, *carried.carried_by(variable.node)}
        is_taken = is_taken or _has_coordinate(variable, path)
        return "", f"{path}_values" if is_taken else path

    def _unwrap(self, combined: xr.Dataset) -> xr.DataArray:
        array = combined[self._place(next(iter(self._variables)))[1]]
        array.name = self.name
        return array


class Dataset(Lazy, Updating):
    """Several lazy variables, which one job computes together."""

    _in_xarray: ClassVar[type] = xr.Dataset
    _shared: tuple[dict[str, Variable], dict[str, Variable]] | None = None
    """Some `_variables`, and the same with the coordinates that they share."""

    def __init__(
        self,
        data_vars: Mapping[Any, Any],
        coords: Mapping[str, Any] | None = None,
        attrs: Mapping[str, Any] | None = None,
    ) -> None:
        check_names(data_vars)
        lazy = {name: own for name, own in data_vars.items() if isinstance(own, DataArray)}
        if not lazy:
            raise RequestRefused("a job needs at least one variable that is a lazy DataArray")
        self._put_together({name: array._operand(name) for name, array in lazy.items()})
        if others := without(lazy, data_vars):
            for name, own in others.items():  # As in xarray, these may bring labels along.
                self._become(
                    self.merge(own.rename(name))
                    if isinstance(own, xr.DataArray) and name not in self.dims
                    else self.assign({name: own})
                )
            self._put_together(
                {name: self._written[name] for name in data_vars if name in self._written}
            )
        if coords:
            self._become(self.assign_coords(coords))
        if attrs is not None:
            self._set_global_attributes(attrs)

    @classmethod
    def _of_unjoined(cls, variables: Mapping[str, Variable]) -> Dataset:
        """The Dataset of `variables` whose labels and coordinates may differ."""
        dataset = cls.__new__(cls)
        dataset._put_together(variables)
        return dataset

    def _put_together(self, variables: Mapping[str, Variable]) -> None:
        check_stacks_agree(variables.values())
        Computation.__init__(self, joins.without_shadowed_scalars(variables))
        self._joined, self._shares_coordinates = None, len(variables) == 1

    def _join(self) -> dict[str, Variable]:
        return joins.joined(self, DataArray)

    def _operand(self, name: str) -> Variable:
        """The variable `name` by itself, with all of the Dataset's coordinates that fit it."""
        if self._shares_coordinates:
            return self._variables[name]
        if self._shared is None or self._shared[0] is not self._variables:
            self._shared = (
                self._variables,
                joins.with_shared_coordinates(self._variables, DataArray),
            )
        return self._shared[1][name]

    def __dir__(self) -> list[str]:
        return [*super().__dir__(), *self._written]

    @overload
    def __getitem__(self, key: str) -> DataArray: ...
    @overload
    def __getitem__(self, key: list[str]) -> Dataset: ...
    def __getitem__(self, key: str | list[str]) -> Any:
        """One variable as a `DataArray`, a list of them as a `Dataset`, or a coordinate.

        A coordinate, its bounds, or a part of its dates such as "time.month", is an
        `xarray.DataArray`.
        """
        if isinstance(key, str) and key not in self._written:
            with contextlib.suppress(KeyError):
                return self._coordinate(key)
            if (companion := self._describe().companions.get(key)) is not None:
                alone = companion.drop_vars(key, errors="ignore").to_dataset()
                return views.coordinates_of(alone.set_coords(key), self)[key]
        names = (key,) if isinstance(key, str) else tuple(key)
        if not isinstance(key, str) and set(names) - set(self):  # Coordinates come along anyway.
            names = tuple(
                name for name in names if name in self._written or name not in self.coords
            )
            dims = {
                dim for name in names if name in self._written for dim in self._written[name].dims
            }
            if any({*self.coords[name].dims} - dims for name in {*key} - {*names}):
                raise RequestRefused(f"a coordinate among {key} would belong to no variable")
        if not names or not set(names) <= set(self):
            raise self._lacks(key)
        chosen = {name: self._operand(name) for name in names}
        if isinstance(key, str):
            return self._share_with(DataArray._of(chosen))
        part = Dataset._of(chosen)
        part._attributes = self._attributes
        return self._share_with(part)

    def fillna(self, value: Any) -> Self:
        """The elements, with `value` in place of NaN. A variable that `value` lacks is kept."""
        if isinstance(value, Dataset | xr.Dataset) and self.keys().isdisjoint(value):
            return copy.copy(self)
        filled = super().fillna(value)
        changed = self._changed(lambda name, variable: filled._variables.get(name, variable))
        changed._shares_coordinates &= filled._shares_coordinates and len(filled) == len(self)
        return changed

    def combine_first(self, other: Any) -> Self:
        """The variables of both under the labels of both, with `other` where these are missing."""
        combined, others = super().combine_first(other), as_lazy(other)
        if isinstance(others, Dataset) and others.keys() - self.keys():
            added = {name: it for name, it in others._written.items() if name not in self._written}
            combined._put_together(combined._written | added)
        return combined._made_of(self, others)

    def to_dataarray(self, dim: str = "variable", name: str | None = None) -> DataArray:
        """The variables along a new first dimension, broadcast against each other."""
        if dim in self.dims:
            raise RequestRefused(f"there is a dimension {dim!r} already\n  Choose another name.")
        self._check_is_readable()
        joined = as_one_array({key: self._operand(key) for key in self}, dim, self.attrs)
        return DataArray._of({next(iter(self)): joined}).rename(name)

    to_array = to_dataarray


@functools.lru_cache(maxsize=1)
def _has_coordinate(array: Variable, name: str) -> bool:
    """Whether `array` has a coordinate `name`, which it can only if that is a new name for it."""
    with contextlib.suppress(RequestRefused, ValueError):  # The request itself will say why.
        return array.name != name and name in template_of(array).coords
    return False


def as_lazy(operand: Any, beside: Sequence[Any] = ()) -> Any:
    """An xarray object as a lazy one. Any other `operand`, and a bare number, stays as it is.

    It leaves out the auxiliary coordinates that a lazy array `beside` it has too, to save room.
    """
    if not isinstance(operand, xr.Dataset | xr.DataArray):
        return operand
    lazies = [other._array if isinstance(other, GroupBy) else other for other in beside]
    if lazy := [other for other in lazies if isinstance(other, Lazy)]:
        operand = without_coordinates_of(lazy[0]._template, operand)
    if isinstance(operand, xr.Dataset):
        check_names(operand)
        return Dataset._of({str(name): literal(array) for name, array in operand.items()})
    if not operand.ndim and not operand.coords:
        return operand
    array = DataArray._of({str(operand.name or LITERAL_NAME): literal(operand)})
    array._is_named = operand.name is not None
    return array
