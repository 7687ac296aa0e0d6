"""xarray does the bookkeeping (journal 4440).

A call that changes only names, dimensions, coordinates or attributes is made on a stand-in. The
difference is then carried over to the lazy variables, by the planner's `relabel` operators where
those can do it, so that coordinates follow their source. Other labels are sent with the request.
"""

from __future__ import annotations

import copy
from abc import abstractmethod
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import partial
from typing import Any, Protocol, Self, TypeVar, cast

import xarray as xr

from gridshift.api import carried, cell_bounds
from gridshift.api.attributes import attribute_edit
from gridshift.api.operands import holding, literal
from gridshift.api.selections import Selections
from gridshift.api.stand_in import Difference, data_variables, difference
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused
from gridshift.udf.blocks import plain_attributes

LazyT = TypeVar("LazyT", bound="Bookkeeping")


class Bookkeeping(Selections):
    """The way from a call of xarray to lazy variables."""

    @abstractmethod
    def assign_coords(self, coords: Mapping[str, Any] | None = None, **by_name: Any) -> Self:
        """Sends coordinates with the request."""

    def _operand(self, name: str) -> Variable:
        """What takes part in the variable `name` of a function's result."""
        return next(iter(self._variables.values()))

    def _set_global_attributes(self, attrs: Mapping[Any, Any]) -> None:
        self._attributes, self._described = plain_attributes(attrs, keeps_time=True), None

    def _expected(self, action: str, call: Callable[[Any], Any]) -> Any:
        """What `call` makes of the xarray object that has this one's schema."""
        try:
            return call(self._template())
        except RequestRefused:
            raise
        except (KeyError, IndexError, TypeError, ValueError, AssertionError) as error:
            reason = error.args[0] if error.args else error
            raise RequestRefused(f"cannot {action}: {reason}") from error

    def _as_xarray_does(self, action: str, call: Callable[[Any], Any]) -> Self:
        """What `call` would make of this object. It must not read or select any values."""
        name = next(iter(self._written))
        change: Difference = self._expected(
            action, lambda x: difference(self._with_stacked_indexes(x, self.dims), name, call)
        )
        after = change.after
        for dim in after.coords.keys() & after.dims - after.xindexes.keys():
            if change.coordinates.get(dim, dim) == dim:
                raise RequestRefused(
                    f"cannot {action}: the labels of {dim} are always its index\n"
                    "  Remove them with drop_vars."
                )
        try:
            result = self._with_names_of(change)
        except RequestRefused:  # The planner makes no index of labels that it has not read.
            kept = {new: old for new, old in change.coordinates.items() if old in self.indexes}
            kept |= {new: old for new, old in change.coordinates.items() if new not in after.dims}
            change = replace(change, coordinates=kept)
            result = self._with_names_of(change)
        result = result._with_labels_of(change)._with_attributes_of(change)
        result = result._with_variables_of(change, self)._with_levels_of(change)
        result._check_is_like(after, action)
        return result

    def _with_names_of(self, change: Difference) -> Self:
        """This object with the dimensions after a `change`, and the coordinates that it keeps."""
        before, after, result = change.before, change.after, copy.copy(self)
        kept = {old: new for new, old in change.coordinates.items()}
        split = {dim: new for dim, new in change.dims.items() if new[1:]}
        moved = {dim: new[0] for dim, new in change.dims.items() if len(new) == 1}
        if len({*moved.values()}) < len(moved):
            raise RequestRefused("two dimensions would have the same name\n  Rename one first.")
        sent = after.coords.keys() - change.coordinates.keys()
        # Labels that are replaced stay for now, since they may have bounds.
        replaced = {
            name for name in sent & {*before.coords} if before[name].dims == after[name].dims
        }
        lost = {*before.coords} - {*kept} - replaced
        lost -= {dim for dim in self.dims if self._levels_of(dim) and dim in after.coords}
        names = {old: new for old, new in kept.items() if new != old}
        names |= {
            old: new
            for old, new in moved.items()
            if new != old and old not in before.coords and new not in after.coords
        }
        swaps = {names.get(old, old): new for old, new in moved.items()}
        swaps = {old: new for old, new in swaps.items() if old != new}

        # What is sent later may have been made of these, and goes by position.
        along = {dim for name in sent for dim in after[name].dims}
        read = {dim for dim, new in change.dims.items() if along.intersection(new)} | {*split}
        if read or (swapped := [old for old in moved if names.get(old, old) in swaps]):
            result = result._pinned(read) if read else result._pinned(swapped, ())
        if sent and lost:
            result = result._pinned((), lost)
        if gone := [dim for dim, new in change.dims.items() if not new]:
            result = result._each(lambda own: own.squeezed(gone), makes_coordinates_of=gone)
        if lost:
            result = result._without_coordinates(lost)
        result = result._renamed(names)
        if swaps:
            result = result._each(lambda own: own.renamed(swaps, "swap"))
        for dim, new in split.items():
            sizes = {name: after.sizes[name] for name in new}
            result = result._each(partial(Variable.split, dim=dim, sizes=sizes))
        for dim in [dim for dim in after.dims if dim not in result.dims]:
            if all(dim in own.dims for own in self._lazy_variables(change).values()):
                result = result._each(partial(Variable.expanded, dim=dim, size=after.sizes[dim]))
        result = result._ordered_as(change)
        result._describe()
        return result

    def _lazy_variables(self, change: Difference) -> dict[str, xr.Variable]:
        """What a `change` has made of each variable that it keeps, by its former name."""
        every = {
            **change.after.coords.variables,
            **data_variables(change.after, next(iter(self._written))),
        }
        return {old: every[new] for new, old in change.variables.items()}

    def _ordered_as(self, change: Difference) -> Self:
        """Each variable and each coordinate with its dimensions in their order after `change`."""
        wanted, before = self._lazy_variables(change), change.before.coords.variables
        orders = {
            new: change.after[new].dims
            for new, old in change.coordinates.items()
            if tuple(new for dim in before[old].dims for new in change.dims[dim])
            != change.after[new].dims
            and before[old].ndim > 1
        }
        if not orders and all(self._written[name].dims == wanted[name].dims for name in wanted):
            return self

        def transposed(name: str, variable: Variable) -> Variable:
            ordered = variable.transposed(
                [*map(str, wanted.get(name, variable).dims)], bool(orders)
            )
            # In a Dataset `...` and the reversal apply to each coordinate by itself.
            for key, labels in change.after.coords.variables.items() if orders else ():
                own = tuple(dim for dim in ordered.dims if dim in labels.dims)
                if len(own) == labels.ndim and own != labels.dims:
                    dims = [*dict.fromkeys([*labels.dims, *ordered.dims])]
                    donor = self._operand(name).transposed(dims, True)  # It may be another's.
                    ordered = ordered.with_coordinates([key], donor)
            return ordered

        return self._changed(transposed)

    def _with_labels_of(self, change: Difference) -> Self:
        """This object with the coordinates that `change` has made, or given other attributes."""
        before, present = change.before.coords.variables, self._template().coords.variables
        new, described = {}, {}
        for name, labels in change.after.coords.variables.items():
            old = change.coordinates.get(name)
            if name in change.variables or _levels_in(change.after, name):
                continue
            if old is None or name not in present or present[name].sizes != labels.sizes:
                if old is None or {*labels.dims} <= {*self.dims}:
                    new[name] = labels
            elif plain_attributes(labels.attrs) != plain_attributes(before[old].attrs):
                described[name] = labels
        result = self.assign_coords(new) if new else self
        if described:
            with_bounds = [name for name in described if "bounds" in described[name].attrs]
            bounds = cell_bounds.known_to(result, with_bounds)
            dims = {dim for labels in described.values() for dim in labels.dims}
            result = result._pinned(dims, described)._with_coordinates(described, bounds)
        for name, labels in described.items():
            former = plain_attributes(before[change.coordinates[name]].attrs)
            held = plain_attributes(result._template().coords.variables[name].attrs)
            for key, value in plain_attributes(labels.attrs).items():
                if value not in (former.get(key), held.get(key)):
                    raise RequestRefused(
                        f"the labels of {name} cannot be stored with this attribute {key}\n"
                        "  Set it on the computed result."
                    )
        return result

    def _with_levels_of(self, change: Difference) -> Self:
        """This object with the MultiIndexes that `change` has made."""
        result = self
        for dim in self.dims:
            if (levels := _levels_in(change.after, dim)) and levels != [*self._levels_of(dim)]:

                def indexed(own: Variable, dim: str = dim, levels: Any = levels) -> Variable:
                    own = own.relabel({"index": {"dim": dim, "levels": levels}})
                    return replace(own, node=replace(own.node, has_sorted_levels=True))

                # The planner makes the index, and must know its levels however large they are.
                unknown = carried.of_all(result._variables.values()).keys() & levels
                holders = {name: holding(name, result.coords.variables[name]) for name in unknown}
                result = result._with_holders(holders)
                result = result._without_coordinates([dim])._along_each(dim, indexed)
        return result

    def _with_attributes_of(self, change: Difference) -> Self:
        old, result = data_variables(change.before, next(iter(self._written))), copy.copy(self)
        for name, new in self._lazy_variables(change).items():
            result._edit(name, attribute_edit(old[name].attrs, new.attrs))
        if self._in_xarray is xr.Dataset and not _are_alike(change.before, change.after):
            result._set_global_attributes(change.after.attrs)
        return result

    def _with_variables_of(self, change: Difference, original: Self) -> Self:
        """This object with the variables that a Dataset has after a `change` of the `original`."""
        if not isinstance(after := change.after, xr.Dataset):
            return self
        result: Any = self
        if promoted := {new: old for new, old in change.variables.items() if new in after.coords}:
            others = result.drop_vars([*promoted.values()])
            result = others.assign_coords({new: result[old] for new, old in promoted.items()})
        if (names := [*after.data_vars]) == [*map(change.variables.get, names)] == [*result]:
            return result  # type: ignore[no-any-return]
        if not any(name in change.variables for name in names):
            raise RequestRefused("no lazy variable would be left\n  Use xarray on the coordinates.")
        variables = {
            name: result._operand(change.variables[name])
            if name in change.variables
            else original._sent(after[name], name in change.before.coords)
            for name in names
        }
        result = copy.copy(result)
        result._put_together(variables)
        return result  # type: ignore[no-any-return]

    def _sent(self, array: xr.DataArray, is_coordinate: bool) -> Variable:
        """The xarray `array`, which has this Dataset's labels, as a variable of it."""
        if array.dtype.kind not in "biuf":
            raise RequestRefused(
                f"a variable holds numbers, and {array.name} has the type {array.dtype}\n"
                f"  Make it a coordinate, as in ds.coords[{array.name!r}] = ..."
            )
        pinned = self._pinned(array.dims, [array.name] if is_coordinate else None)
        variable = literal(array.reset_coords(drop=True))
        variable = attribute_edit({}, array.attrs)(variable)
        return variable.requiring(max(pinned._written.values(), key=lambda own: len(own.dims)))

    def _check_is_like(self, after: Any, action: str) -> None:
        """Refuses a change that has not come about, and so would be lost without a word."""
        ours = self._template().coords.variables
        for name, labels in after.coords.variables.items():
            if not _levels_in(after, name) and {*labels.dims} <= {*self.dims} and name not in ours:
                raise RequestRefused(
                    f"cannot {action}: no variable can hold the coordinate {name} along "
                    f"{labels.dims}\n  Assign it to the result."
                )

    def _renamed(self, names: Mapping[str, str]) -> Self:
        """The same variables with other `names` of their dimensions and coordinates."""
        if not names:
            return self
        renamed = self._each(lambda variable: variable.renamed(names))
        renamed._unreadable = {
            name: own._replace(text_dims=[names.get(dim, dim) for dim in own.text_dims])
            for name, own in self._unreadable.items()
        }
        return renamed


def _levels_in(like: Any, dim: Any) -> list[str]:
    """The levels of the MultiIndex that the xarray object `like` has along `dim`, if any."""
    names = like.indexes[dim].names if dim in like.dims and dim in like.xindexes else []
    return [*names] if type(like.xindexes.get(dim)).__name__ == "PandasMultiIndex" else []


def _are_alike(ours: Any, theirs: Any) -> bool:
    return plain_attributes(ours.attrs, True) == plain_attributes(theirs.attrs, True)


class _Method(Protocol):
    """A method that gives an object of the class on which it is called."""

    def __get__(self, instance: LazyT, owner: Any = None) -> Callable[..., LazyT]: ...


def of_xarray(name: str, summary: str) -> _Method:
    """The method that does what xarray's method `name` does, with the same arguments."""

    def method(self: LazyT, /, *args: Any, **kwargs: Any) -> LazyT:
        return self._as_xarray_does(name, lambda like: getattr(like, name)(*args, **kwargs))

    method.__name__ = method.__qualname__ = name
    method.__doc__ = summary
    return cast(_Method, method)
