"""Augmented assignment, as in `t -= 273.15`.

In xarray, `ds["t"]` and `ds` hold the same `Variable`, so such a statement changes both. The same
holds here wherever xarray passes a `Variable` on. As with Dask's arrays, what was computed,
selected or copied from the values before stays as it was.
"""

from __future__ import annotations

import operator
from collections.abc import Callable, Mapping
from typing import Any, ClassVar, TypeVar
from weakref import WeakValueDictionary

import xarray as xr

from gridshift.api.computation import Computation
from gridshift.api.variable import Variable

HolderT = TypeVar("HolderT", bound="InPlace")

_Holders = WeakValueDictionary[tuple[int, str], "InPlace"]
"""The Datasets and DataArrays that share a variable, by their `id` and their name for it."""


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

    __iadd__, __isub__ = _in_place(operator.add), _in_place(operator.sub)
    __imul__, __itruediv__ = _in_place(operator.mul), _in_place(operator.truediv)
    __ifloordiv__, __imod__ = _in_place(operator.floordiv), _in_place(operator.mod)
    __ipow__, __ixor__ = _in_place(operator.pow), _in_place(operator.xor)
    __iand__, __ior__ = _in_place(operator.and_), _in_place(operator.or_)

    def __getstate__(self) -> dict[str, Any]:
        """A copy shares nothing."""
        return {key: value for key, value in vars(self).items() if key != "_holders"}

    def _with_equal_labels(self, other: Any) -> tuple[Any, ...]:
        """This object and `other`. They are refused if their labels differ."""
        raise NotImplementedError

    def _holders_of(self, name: str) -> _Holders:
        shared: dict[str, _Holders] = vars(self).setdefault("_holders", {})
        return shared.setdefault(name, WeakValueDictionary({(id(self), name): self}))

    def _share_with(self, part: HolderT, names: Mapping[str, str] | None = None) -> HolderT:
        """Notes that `part` has some of these variables, and returns it.

        `names` has this object's name for each name in `part`. By default it is all, unchanged.
        """
        for name, own in (
            {path: path for path in part._written} if names is None else names
        ).items():
            holders = vars(part).setdefault("_holders", {})[name] = self._holders_of(own)
            holders[id(part), name] = part
        return part

    def _stop_sharing(self, name: str) -> None:
        del self._holders_of(name)[id(self), name], vars(self)["_holders"][name]

    def _change(self, variables: dict[str, Variable]) -> None:
        """As in xarray, a Dataset gets new variables, and a DataArray changes the one it shares."""
        if self._in_xarray is xr.Dataset:
            for name in variables:
                self._stop_sharing(name)
            Computation.__init__(self, variables)
            return
        [(own, new)] = variables.items()
        before = self._variables[own]
        for (_, name), holder in list(self._holders_of(own).items()):
            changed, old = new, holder._variables[name]
            if old.node is not before.node:  # Only the values are shared, and not the coordinates.
                changed = new.relabel("drop_auxiliary").relabel("share", old)
            Computation.__init__(holder, holder._variables | {name: changed})
