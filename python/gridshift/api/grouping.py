"""`resample` and `groupby`: arrays that are grouped, and wait for a reduction or an operand."""

from __future__ import annotations

import contextlib
import functools
import itertools
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, ClassVar, NoReturn, Self, cast

import numpy as np
import xarray as xr
from xarray.core.groupby import DataArrayGroupBy
from xarray.core.resample import DataArrayResample

from gridshift.api import expressions, keyed, static_variables, user_functions
from gridshift.api.computation import Computation
from gridshift.api.elementwise import Elementwise
from gridshift.api.group_numbers import group_runs
from gridshift.api.indexers import as_names
from gridshift.api.keys import key_of
from gridshift.api.members import with_members
from gridshift.api.periods import COMPONENTS, Grouping, given_key, resampling
from gridshift.api.reductions import Dims, Reductions, missing_attribute
from gridshift.api.relabel import Relabelling
from gridshift.api.time_axis import has_dates
from gridshift.api.variable import Aggregate, Variable
from gridshift.api.xarray_methods import InXarray
from gridshift.errors import RequestRefused
from gridshift.udf.methods import METHODS

_ONLY_OF_NUMBERS = {"sum", "mean", "var", "std", "median", "quantile"}
"""The reductions that text does not have."""


class Groupable(Relabelling, Reductions):
    """The methods that group and reduce a lazy array."""

    @with_members
    def resample(
        self,
        indexer: Mapping[str, Any] | None = None,
        *,
        closed: str | None = None,
        label: str | None = None,
        offset: Any = None,
        origin: str = "start_day",
        **by_name: Any,
    ) -> Resample:
        """Groups time into consecutive periods, such as "6h", "D", "7D", "ME" or "QS-DEC".

        `closed` is the end of a period that belongs to it, and `label` the end that names it.
        Periods of a fixed length count from `origin` plus `offset`. For sums whose 00:00 closes the
        day before, as in ERA5, use `resample(time="D", closed="right")`.
        """
        match list({**(indexer or {}), **by_name}.items()):
            case [(dim, frequency)]:
                options = {"closed": closed, "label": label, "offset": offset, "origin": origin}
                grouping = Grouping(dim, resampling(frequency, **options))
                if dim in self.dims or dim not in self.coords or not self.coords[dim].ndim:
                    return Resample(self, dim, grouping)
                along = self._dimension_of(dim)
                return Resample(self.swap_dims({along: dim}), dim, grouping, _swapped={along: dim})
        raise RequestRefused('resample takes one dimension, as in resample(time="YS")')

    def _dimension_of(self, name: str) -> str:
        """The one dimension of the auxiliary coordinate `name`, which is resampled."""
        match self._coordinate(name).dims:
            case [dim]:
                return str(dim)
        raise RequestRefused(
            f"cannot resample {name!r}, which does not lie along one dimension\n"
            f'  Group by it, as in groupby(array.{name}.dt.floor("D").rename("day")).'
        )

    @with_members
    def groupby(self, group: Any = None, **groupers: Any) -> Any:
        """Groups by a key, by each of a list of keys, or by names with xarray's groupers.

        A key is a part of a date, such as "time.month", "time.season", "time.dayofyear" or
        "time.hour". It may also be the name of a coordinate or a variable, or a named array, which
        may be lazy, and may have several dimensions. Where it is NaN, an element has no group.
        """
        if isinstance(group, Mapping) and not groupers:
            group, groupers = None, dict(group)
        if (group is None) == (not groupers):
            raise RequestRefused("groupby takes either keys, or names with groupers")
        groups = list(group) if isinstance(group, list | tuple) else [group]
        pairs = [*groupers.items()] or [(own, xr.groupers.UniqueGrouper()) for own in groups]
        are_plain = all(
            type(grouper) is xr.groupers.UniqueGrouper and grouper.labels is None
            for _, grouper in pairs
        )
        groups = [own for own, _ in pairs]
        plain = functools.partial(self._listed_by, groups if groups[1:] else groups[0])
        if are_plain and all(map(self._is_date_part, groups)):
            return plain()
        values = [*map(self._values_of_key, groups)]
        is_along_one = (
            are_plain
            and all(isinstance(own, xr.DataArray) and own.ndim == 1 for own in values)
            and len({own.dims for own in values}) == 1
        )
        if are_plain and any(own is None for own in values):
            return plain()
        as_data = functools.partial(self._keyed, values, [own for _, own in pairs])
        if not is_along_one:
            return as_data()
        (dim,), size = values[0].dims, values[0].size
        is_small = size <= keyed.MAX_LISTED_ELEMENTS or dim not in self.dims
        if is_small or values[0].name == dim or has_dates(self._coordinate(dim)):
            return plain()
        if size <= keyed.MAX_LISTABLE_ELEMENTS:
            return replace(plain(), _as_data=as_data)
        return as_data()

    @with_members
    def groupby_bins(
        self, group: Any, bins: Any, right: bool = True, labels: Any = None, **options: Any
    ) -> keyed.Keyed:
        """Groups by the bin in which `group` lies: a coordinate, a variable, or a named array.

        The arguments are those of `pandas.cut`. Without `labels`, bins are labelled by intervals,
        which files hold as text.
        """
        try:
            grouper = xr.groupers.BinGrouper(bins, right, labels, **options)
        except (TypeError, ValueError) as error:
            raise RequestRefused(f"cannot make these bins: {error}") from error
        return self._keyed([self._values_of_key(group)], [grouper])

    def _is_date_part(self, group: Any) -> bool:
        """Whether `group` names a part of a dimension's dates that the engine knows."""
        dim, _, component = group.rpartition(".") if isinstance(group, str) else ("", "", "")
        return component in COMPONENTS and dim in self.dims

    def _values_of_key(self, group: Any) -> Any:
        """The array that `group` is or names. None if it is neither."""
        if not isinstance(group, str):
            return group if isinstance(group, xr.DataArray | Groupable) else None
        with contextlib.suppress(KeyError, AttributeError):  # `_key` says what is wrong.
            return self[group]  # type: ignore[index]
        return None

    def _keyed(self, values: Sequence[Any], groupers: Sequence[Any]) -> keyed.Keyed:
        """This array grouped by what each of xarray's `groupers` makes of its `values`."""
        keys = [key_of(own, grouper) for own, grouper in zip(values, groupers, strict=True)]
        for key, own in zip(keys, values, strict=True):
            if not key.is_lazy or not {*own.dims} <= {*self.dims}:  # The engine checks the others.
                self._check_has_labels_of(own)
            if self._in_xarray is xr.Dataset and key.name in self._variables:
                self = self.drop_vars(key.name)  # It becomes the labels of the groups.
        return keyed.Keyed(self._meeting(*values), keys)

    def _listed_by(self, group: Any) -> GroupBy:
        """Groups one dimension by keys whose groups the plan lists."""
        if isinstance(group, str) and group in self.coords:
            group = self._coordinate(group)
        groups, dates = list(group) if isinstance(group, list | tuple) else [group], {}
        for at, own in enumerate(groups):
            if isinstance(own, xr.DataArray) and has_dates(own) and own.notnull().all():
                dates[str(own.name)], numbers = np.unique(own, return_inverse=True)
                if own.dims == (own.name,) and (np.diff(numbers) < 0).all():  # See `given_key`.
                    dates[str(own.name)] = own.values
                groups[at] = xr.DataArray(numbers, own.coords, own.dims, own.name)
        keys = [self._key(own) for own in groups]
        dims = {dim for dim, _ in keys}
        if len(dims) != 1:
            raise RequestRefused("the keys of a groupby must lie along one dimension")
        (dim,) = dims
        if not all(isinstance(key, str) for _, key in keys):  # A given key goes by position.
            self = self._meeting(*groups)._pinned([dim])
        grouping = Grouping(dim, {"keys": [key for _, key in keys]})
        # A coordinate's name has become its labels, so this is a dimension that has none.
        has_labels = not isinstance(group, str) or group != dim
        return GroupBy(self, dim, grouping, _has_labels=has_labels, _dates=dates)

    def reduce(
        self,
        func: Callable[..., Any],
        dim: Dims = None,
        *,
        keep_attrs: bool | None = None,
        **kwargs: Any,
    ) -> Self:
        """Reduces `dim` with `func(values, axis=..., **kwargs)`, which runs at the nodes.

        It gets whole NumPy arrays, which only small ones can be. NumPy's own reductions, and
        `gridshift.function(func, per_cell=True)`, may get any part of the other dimensions.
        """
        how = user_functions.reduction(func, kwargs, keep_attrs, passes_axis=dim not in (None, ...))
        return cast(Self, self._reduce(how, dim))

    def _reduce(self, how: Aggregate, dim: Dims) -> Computation:
        how, in_dataset = replace(how, over=self._reduced_dims(dim)), self._in_xarray is xr.Dataset
        how = replace(how, is_total=(dim is None or dim is ...) and not (how.grouped or how.blocks))
        if not how.functions or (self.dims and not how.over):
            raise RequestRefused("a reduction needs at least one operation and one dimension")
        if how.grouped and how.grouped.dim not in how.over:
            raise RequestRefused(f"after resample or groupby, dim must include {how.grouped.dim!r}")
        if self._all_have(how.over) or not set(how.over) <= set(self.dims):
            reduced = self._each(lambda variable: variable.aggregate(how, in_dataset))
        else:
            variables = static_variables.reduce(self._variables, how, self._template)
            reduced = self._changed(lambda name, _: variables[name])
            reduced._shares_coordinates &= "quantile" not in how.names
        if _ONLY_OF_NUMBERS.issuperset(how.names) and not (how.replacement or how.blocks):
            text = (own.text_dims for own in self._unreadable.values() if how.is_total)
            reduced._drop_text_along(itertools.chain(how.over, *text))
        if in_dataset and how.bare:
            reduced._attributes = {}
        if how.functions[1:]:
            return Computation(reduced._variables)._made_of(reduced)
        if how.gives_labels() and getattr(self.coords.get(how.over[0]), "dtype", None) == "float32":
            return reduced._each(
                lambda variable: expressions.call("float32", [variable]).with_quantity(variable)
            )
        return reduced

    def _reduced_dims(self, dim: Dims) -> tuple[str, ...]:
        return self.dims if dim is None or dim is ... else as_names(dim)

    def _key(self, group: Any) -> tuple[str, Any]:
        """The dimension along which `group` lies, and the key that stands for it in a plan."""
        if self._is_date_part(group):
            dim, _, component = group.rpartition(".")
            return dim, component
        if isinstance(group, str):
            try:
                group = self._coordinate(group)
            except (KeyError, AttributeError) as error:
                raise RequestRefused(f"there is no coordinate {group!r} to group by") from error
        if not isinstance(group, xr.DataArray) or group.ndim != 1 or group.name is None:
            raise RequestRefused(
                "cannot group by this\n"
                "  Give a name, or a named xarray.DataArray. Compute a lazy one first."
            )
        dim, name = str(group.dims[0]), str(group.name)
        own = self._coordinate(dim) if dim in self.dims else None
        if own is None or not group.get_index(dim).equals(own.to_index()):
            raise RequestRefused(f"{name!r} does not have the array's labels along {dim!r}")
        is_component = name in COMPONENTS and own.dtype.kind in "MO" and hasattr(own, "dt")
        if is_component and np.array_equal(group, getattr(own.dt, name)):
            return dim, name
        return dim, given_key(group)

    def _looked_up(self, grouped: Groupable, grouping: Grouping, is_operator: bool) -> Groupable:
        """This array's value for the group of each element of `grouped`.

        xarray's operators repeat its scalar coordinates for each element, and its functions do not.
        """
        (key,) = grouping.keys
        if key not in self.dims:
            raise RequestRefused(f"the other operand of a groupby needs the dimension {key!r}")
        like = next(
            variable for variable in grouped._variables.values() if grouping.dim in variable.dims
        )
        return self._each(lambda table: table.look_up(like, grouping, is_operator), [key])


@dataclass(frozen=True, eq=False)
class Resample(keyed.Grouped):
    """An array grouped into periods, which a reduction turns into one value each."""

    _in_xarray: ClassVar[type] = DataArrayResample
    _dim: str
    _grouping: Grouping
    _has_labels: bool = field(default=True, kw_only=True)
    """False if the key is a dimension without labels, and so gives the groups none."""
    _dates: Mapping[str, np.ndarray] = field(default_factory=dict, repr=False, kw_only=True)
    """The labels of each key that holds dates. The plan has their positions in their place."""
    _swapped: Mapping[str, str] = field(default_factory=dict, repr=False, kw_only=True)
    """The dimension of an auxiliary coordinate that is resampled, and that coordinate."""
    _as_data: Callable[[], keyed.Keyed] | None = field(default=None, repr=False, kw_only=True)
    """If the key is large, gives the same groups in a form that is quicker to reduce."""

    def __getattr__(self, name: str) -> Any:
        if f"resample.{name}" not in METHODS or self._members.method != "resample":
            return super().__getattr__(name)
        call = self._members
        return getattr(InXarray(call.array).resample(*call.args, **call.kwargs), name)

    def cumsum(self, dim: str | None = None) -> Any:
        """The sum of each group up to each of its elements. A missing value counts as 0."""
        along = self._dim
        if dim not in (None, along) or not self._array._all_have([along]):
            raise RequestRefused(f"cumsum of these groups needs {along!r} in every variable")
        if "window" in self._grouping.fields:
            raise RequestRefused("grouped windows can only be reduced")
        array = self._array._pinned([along])
        function = {"grouped_cumsum": group_runs(self._grouping, array._coordinate(along))}
        sums = array._each(lambda variable: variable.along(along, function))
        if array._in_xarray is xr.DataArray and (keys := {*self._grouping.keys} & {*array.dims}):
            # xarray puts a dimension that is named like the key where the grouped one is.
            order = sorted(
                array.dims, key=lambda dim: array.dims.index(along if dim in keys else dim)
            )
            sums = sums._each(lambda variable: variable.transposed(order))
        unswapped = {coordinate: dim for dim, coordinate in self._swapped.items()}
        return sums.swap_dims(unswapped) if unswapped else sums

    def _reduce(self, how: Aggregate, dim: Dims) -> Computation:
        if self._as_data and keyed.is_accumulated(how):
            return replace(self._as_data(), _array=self._array)._reduce(how, dim)
        array, how = self._array, replace(how, grouped=self._grouping)
        if self._swapped and dim is not None and dim is not ...:
            dim = [self._swapped.get(name, name) for name in as_names(dim)]
        reduced = array._reduce(how, self._dim if dim is None else dim)
        for name, dates in self._dates.items():
            if not isinstance(reduced, Groupable):
                raise RequestRefused("groups of dates take one reduction at a time")
            reduced = reduced._with_coordinates({name: xr.Variable(name, dates)})
        takes_an_end = how.names in (("first",), ("last",))
        if takes_an_end and isinstance(reduced, Groupable) and not self._grouping.keys:
            # Unlike other reductions of periods, these leave a Dataset's dimensions in their order.
            dims = {name: variable.dims for name, variable in array._variables.items()}
            return reduced._changed(
                lambda name, it: it.transposed(dims[name]) if self._dim in dims[name] else it
            )
        if not isinstance(reduced, Groupable) or self._grouping.keys != [self._dim]:
            return reduced
        # If each element is a group, and they stay in order, xarray keeps their coordinates.
        is_in_order = np.array_equal(array._coordinate(self._dim), reduced._coordinate(self._dim))
        if is_in_order and takes_an_end:
            return array.isel()
        if is_in_order and array._in_xarray is xr.DataArray and "quantile" not in how.names:
            (grouped,) = array._variables.values()
            reduced = reduced._each(lambda variable: variable.relabel("share", grouped))
        return reduced if self._has_labels else reduced._without_coordinates([self._dim])


@dataclass(frozen=True, eq=False)
class GroupBy(Resample, Elementwise):
    """An array grouped by keys. In arithmetic, each element meets the operand of its group."""

    _in_xarray: ClassVar[type] = DataArrayGroupBy

    def _apply(
        self,
        function: str,
        operands: Sequence[Any],
        order: Sequence[int] | None = None,
        named: str = "first",
    ) -> Any:
        return self._array._apply(function, operands, order, named)

    def _ungrouped(self, operands: Sequence[Any], is_operator: bool) -> list[Any]:
        """`operands` with the array in place of this, and the other arrays looked up by its key."""
        if self._grouping.keys[1:] or sum(isinstance(own, GroupBy) for own in operands) > 1:
            raise RequestRefused("arithmetic takes one grouped operand, which has one key")
        if self._dates:
            raise RequestRefused("arithmetic takes no groups of dates\n  Group by numbers or text.")

        def aligned(operand: Any) -> Any:
            if isinstance(operand, Groupable):
                return operand._looked_up(self._array, self._grouping, is_operator)
            return self._array if operand is self else operand

        return [*map(aligned, operands)]

    def _in_xarrays_order(
        self, result: Variable, grouped: Variable, earlier: Sequence[Any] | None = None
    ) -> Variable:
        """`result`, of `grouped`. Only a ufunc gives `earlier`: the operands that then lead."""
        along = self._grouping.dim
        leading = [] if along in grouped.dims else [along]
        if earlier is not None:
            arrays = [operand for operand in earlier if isinstance(operand, Variable)]
            leading += [dim for array in arrays for dim in array.dims if dim != along]
            leading += grouped.dims
        return result.transposed(list(dict.fromkeys([*leading, *result.dims])))

    def fillna(self, value: Any) -> Any:
        """The elements, with the `value` of their group in place of NaN."""
        values = self._apply("where", [True, value, self])
        conflicting = self._array.coords.keys() - values.coords.keys()
        filled = self._array.fillna(values)._without_coordinates(conflicting)
        (key,) = self._grouping.keys
        if (
            key != self._dim
            and key in filled.coords
            and not (key in self._array.coords and self._array.coords[key].ndim)
            and len({*filled.coords[key].values.flat}) == 1
        ):
            # xarray concatenates the groups, which leaves the key of only one a scalar.
            label = filled.coords[key].variable[(0,) * filled.coords[key].ndim]
            filled = filled._pinned([self._dim], ())._with_coordinates({key: label})
        return filled._changed(
            lambda name, variable: self._in_xarrays_order(
                variable, self._array._variables.get(name, variable)
            )
        )


@dataclass(frozen=True, eq=False)
class Windows:
    """An array with a further dimension, along which each element has its rolling window."""

    _array: Groupable = field(repr=False)
    _dim: str
    _window_dim: str
    _fields: Mapping[str, Any]

    def groupby(self, group: Any) -> GroupedWindows:
        """Groups the windows by keys of their elements, as in `groupby("time.dayofyear")`."""
        grouped = self._array._listed_by(group)
        if grouped._dim != self._dim:
            raise RequestRefused(f"the windows lie along {self._dim!r}, so group that dimension")
        grouping = replace(grouped._grouping, fields={**grouped._grouping.fields, **self._fields})
        return GroupedWindows(
            **vars(replace(grouped, _grouping=grouping)), _window_dim=self._window_dim
        )

    def __getattr__(self, name: str) -> NoReturn:
        raise missing_attribute(self, name, xr.DataArray)


@dataclass(frozen=True, eq=False)
class GroupedWindows(Resample):
    """Windows in groups. A reduction takes all the values in all the windows of a group."""

    _in_xarray: ClassVar[type] = DataArrayGroupBy
    _window_dim: str

    def _reduce(self, how: Aggregate, dim: Dims) -> Computation:
        if dim is not ...:
            dim = [dim] if isinstance(dim, str) else list(dim or ())
            if self._window_dim not in dim:
                both = [self._dim, self._window_dim]
                raise RequestRefused(f"the windows must be reduced too\n  Give dim={both}.")
            dim.remove(self._window_dim)
        return super()._reduce(how, dim)
