"""Who sees a change in place, such as `t -= 273.15` or `t.attrs["units"] = "K"`.

In xarray, `ds["t"]` and `ds` hold the same `Variable`, so such a statement changes both. The same
holds here wherever xarray passes a `Variable` on. As with Dask's arrays, what was computed,
selected or copied from the values before stays as it was.
"""

from __future__ import annotations

import itertools
import operator
from collections.abc import Callable, Iterable, Mapping
from typing import Any, ClassVar, TypeVar
from weakref import WeakValueDictionary

import xarray as xr

from gridshift.api.computation import Computation
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused

HolderT = TypeVar("HolderT", bound="InPlace")

_Holders = WeakValueDictionary[tuple[int, str], "InPlace"]
"""The Datasets and DataArrays that share a variable, by their `id` and their name for it."""
VALUES, METADATA = "values", "metadata"
"""What is shared. When a Dataset is updated, xarray copies its metadata, and not its values."""
MEMORY = "memory"
"""Also shared after `ds["w"] = x`. Only in xarray would a change of `x[0]` then reach `ds`."""
_ASPECTS = (VALUES, METADATA, MEMORY)


def _in_place(function: Callable[[Any, Any], Any]) -> Callable[..., Any]:
    def apply(self: Any, other: Any) -> Any:
        result = function(*self._with_equal_labels(other))
        if type(result) is not type(self) or len(result._variables) != len(self._variables):
            return NotImplemented  # xarray refuses this. Python then makes a new array.
        self._change({name: result._operand(name) for name in self._variables})
        return self

    return apply


class InPlace(Computation):
    """The operators that change a lazy array."""

    _in_xarray: ClassVar[type]
    _is_coordinate = False
    """Whether this is another object's lazy coordinate, which a change would not reach."""
    _is_copy = False
    """Whether this comes from `copy`, so that in xarray it would be no view of another array."""

    __iadd__, __isub__ = _in_place(operator.add), _in_place(operator.sub)
    __imul__, __itruediv__ = _in_place(operator.mul), _in_place(operator.truediv)
    __ifloordiv__, __imod__ = _in_place(operator.floordiv), _in_place(operator.mod)
    __ipow__, __ixor__ = _in_place(operator.pow), _in_place(operator.xor)
    __iand__, __ior__ = _in_place(operator.and_), _in_place(operator.or_)

    def __getstate__(self) -> dict[str, Any]:
        """A copy shares nothing."""
        return {
            key: value
            for key, value in vars(self).items()
            if key not in ("_holders", "_is_coordinate", "_is_copy")
        }

    def _with_equal_labels(self, other: Any) -> tuple[Any, ...]:
        """This object and `other`. They are refused if their labels differ."""
        raise NotImplementedError

    def _holders_of(self, name: str, aspect: str) -> _Holders:
        shared: dict[tuple[str, str], _Holders] = vars(self).setdefault("_holders", {})
        return shared.setdefault((name, aspect), WeakValueDictionary({(id(self), name): self}))

    def _share_with(
        self,
        part: HolderT,
        names: Mapping[str, str] | None = None,
        aspects: Iterable[str] = _ASPECTS,
    ) -> HolderT:
        """Notes that `part` has some of these variables, and returns it.

        `names` has this object's name for each name in `part`. By default it is all, unchanged.
        """
        names = {path: path for path in part._written} if names is None else names
        for (name, own), aspect in itertools.product(names.items(), aspects):
            holders = self._holders_of(own, aspect)
            vars(part).setdefault("_holders", {})[name, aspect] = holders
            holders[id(part), name] = part
        return part

    def _stop_sharing(self, name: str, aspects: Iterable[str] = _ASPECTS) -> None:
        for aspect in aspects:
            del self._holders_of(name, aspect)[id(self), name], vars(self)["_holders"][name, aspect]

    def _relatives(self) -> list[Any]:
        """This object, those that share the metadata of a variable with it, and so on."""
        found: dict[int, InPlace] = {id(self): self}
        pending = [*found.values()]
        while pending:
            holder = pending.pop()
            for name in holder._written:
                others = holder._holders_of(name, METADATA).values()
                new = {id(other): other for other in others if id(other) not in found}
                found |= new
                pending += new.values()
        return [*found.values()]

    def _become(self, other: InPlace) -> None:
        """Takes over all of `other`, and goes on sharing the variables that it keeps."""
        for name in self._written.keys() - other._written.keys():
            self._stop_sharing(name)
        state = other.__getstate__() | {"_holders": vars(self).get("_holders", {})}
        state["_is_copy"] = self._is_copy
        vars(self).clear()
        vars(self).update(state)

    def _edit(self, name: str, edit: Callable[[Variable], Variable]) -> None:
        """Makes an `edit` of the variable `name` that leaves its labels, in this object alone."""
        if (edited := edit(self._written[name])) is not self._written[name]:
            written = self._written | {name: edited}
            self._written, self._joined = (
                written,
                written if self._joined is self._written else None,
            )

    def _edit_shared(self, edit: Callable[[Variable], Variable]) -> None:
        """Makes an `edit` of this DataArray's metadata, in all objects that share those."""
        (own,) = self._written
        if self._is_coordinate:
            raise RequestRefused(
                f"the lazy coordinate {own} cannot be changed in place\n"
                "  Change its copy(), and assign that."
            )
        for (_, name), holder in list(self._holders_of(own, METADATA).items()):
            holder._edit(name, edit)

    def _change(self, variables: dict[str, Variable]) -> None:
        """As in xarray, a Dataset gets new variables, and a DataArray changes the one it shares."""
        if self._in_xarray is xr.Dataset:
            for name in variables:
                self._stop_sharing(name)
            Computation.__init__(self, variables)
            return
        [(own, new)] = variables.items()
        before, changed = self._variables[own], []
        for (_, name), holder in self._holders_of(own, VALUES).items():
            values, old = new, holder._variables[name]
            if old.node is not before.node:  # Only the values are shared, and not the coordinates.
                relabelled = [dim for dim in old.dims if not _have_same_index(self, holder, dim)]
                values = new.relabel("drop_auxiliary").without_coordinates(relabelled)
                values = values.relabel("share", old)
            changed.append((holder, name, values))
        for holder, name, values in changed:
            Computation.__init__(holder, holder._variables | {name: values})


def _have_same_index(ours: InPlace, theirs: InPlace, dim: str) -> bool:
    index, other = ours.indexes.get(dim), theirs.indexes.get(dim)
    return other is None if index is None else bool(index.equals(other))
