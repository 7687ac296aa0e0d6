"""xarray's methods that change dimensions and coordinates, and no value.

xarray itself checks the arguments and says what the result must look like, on the template. Each
method then adds the `relabel` operators that give the planner's schema that look.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Self

import xarray as xr

from gridshift.api import cell_bounds
from gridshift.api.label_notes import RECOMPUTED
from gridshift.api.selections import Selections
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused


class Relabelling(Selections):
    """The methods that Datasets and DataArrays share."""

    def transpose(self, *dims: Any, **options: Any) -> Self:
        """Puts the dimensions in this order, where `...` is all others, or else reverses them.

        The `options` are xarray's `missing_dims`, and for a DataArray `transpose_coords`.
        """
        expected = self._expected("transpose", lambda x: x.transpose(*dims, **options))
        return self._ordered_as(expected, options.get("transpose_coords", True))

    def squeeze(self, dim: str | Iterable[str] | None = None, drop: bool = False) -> Self:
        """The same elements without the dimensions of length 1, or without those named."""
        expected = self._expected("squeeze", lambda x: x.squeeze(dim, drop=drop))
        gone = [name for name in self.dims if name not in expected.dims]
        squeezed = self._each(lambda variable: variable.squeezed(gone), makes_coordinates_of=gone)
        return squeezed._without_coordinates(set(self.coords).difference(expected.coords))

    def expand_dims(self, dim: Any = None, axis: Any = None, **by_name: Any) -> Self:
        """Repeats the elements along new dimensions: names, or names with lengths or labels.

        A scalar coordinate of such a name labels its dimension.
        """
        expected = self._expected("expand_dims", lambda x: x.expand_dims(dim, axis, **by_name))
        if not by_name.get("create_index_for_new_dim", True):
            raise RequestRefused("labels of a dimension are always its index\n  Use drop_vars.")
        expanded = self
        for name in (name for name in expected.dims if name not in self.dims):
            size = expected.sizes[name]
            expanded = expanded._with_index(
                name, lambda variable, name=name, size=size: variable.expanded(name, size), expected
            )
        return expanded._ordered_as(expected)

    def swap_dims(self, dims_dict: Mapping[str, str] | None = None, **by_name: str) -> Self:
        """Names dimensions after coordinates that lie along them, which become their labels."""
        names = {**(dims_dict or {}), **by_name}
        expected = self._expected("swap_dims", lambda x: x.swap_dims(names))
        if taken := [new for old, new in names.items() if new != old and new in self.dims]:
            raise RequestRefused(f"there is a dimension {taken[0]!r} already\n  Rename it first.")
        if lazy := [new for new in names.values() if new in expected.coords.keys() - self.coords]:
            raise RequestRefused(
                f"{lazy[0]} is no coordinate\n  Compute it, and use assign_coords."
            )
        swapped = self._pinned(names, ())
        for old, new in (pair for pair in names.items() if pair[0] != pair[1]):
            swapped = swapped._with_index(
                new, lambda variable, pair={old: new}: variable.renamed(pair, "swap"), expected
            )
        return swapped

    def assign_coords(self, coords: Mapping[str, Any] | None = None, **by_name: Any) -> Self:
        """Adds or replaces coordinates, as in `assign_coords(lon=(x.lon + 180) % 360 - 180)`."""
        given = {
            name: labels(self) if callable(labels) else labels
            for name, labels in {**(coords or {}), **by_name}.items()
        }
        for name, labels in given.items():
            # A side of the bounds has itself as a coordinate, which must not replace them.
            if isinstance(labels, xr.DataArray) and labels.name in self._describe().companions:
                given[name] = labels.drop_vars([labels.name], errors="ignore")
        before, expected = (
            self._template(),
            self._expected(f"assign {str(list(given))[1:-1]}", lambda x: x.assign_coords(given)),
        )
        variables = getattr(before, "data_vars", {}).keys()
        if expected.sizes != before.sizes or variables & given.keys():
            raise RequestRefused(
                f"cannot assign {list(given)}: a coordinate must lie along {self.dims}, and not "
                "have the name of a variable\n  Use expand_dims or rename first."
            )
        assigned = {
            name: labels
            for name, labels in expected.coords.variables.items()
            if name in given
            or name not in before.coords
            or not labels.equals(before[name].variable)
        }
        dims = {dim for labels in assigned.values() for dim in labels.dims}
        recomputed = {
            str(name): RECOMPUTED
            for name in assigned.keys() & before.coords.keys()
            if assigned[name].dtype.kind in "iuf"
            and assigned[name].attrs.get("units") == before[name].attrs.get("units")
        }
        # Bare values may have been made from any coordinate along their dimensions.
        are_labelled = all(isinstance(labels, xr.DataArray) for labels in given.values())
        bounds = cell_bounds.by_position(self, assigned, given)
        pinned = self._meeting(*given.values())._pinned(dims, bounds if are_labelled else None)
        return pinned._with_coordinates(assigned, bounds)._noting(recomputed)

    def _operand(self, name: str) -> Variable:
        """What takes part in the variable `name` of a function's result."""
        return next(iter(self._variables.values()))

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

    def _expected(self, action: str, call: Callable[[Any], Any]) -> Any:
        """What `call` makes of the xarray object that has this one's schema."""
        try:
            return call(self._template())
        except RequestRefused:
            raise
        except (KeyError, IndexError, TypeError, ValueError) as error:
            reason = error.args[0] if error.args else error
            raise RequestRefused(f"cannot {action}: {reason}") from error

    def _ordered_as(
        self, expected: xr.DataArray | xr.Dataset, with_coordinates: bool = False
    ) -> Self:
        def transposed(name: str, variable: Variable) -> Variable:
            array = expected[name] if isinstance(expected, xr.Dataset) else expected
            ordered = variable.transposed([str(dim) for dim in array.dims], with_coordinates)
            # In a Dataset `...` and the reversal apply to each coordinate by itself.
            for key, labels in array.coords.variables.items() if with_coordinates else ():
                if labels.dims != tuple(dim for dim in ordered.dims if dim in labels.dims):
                    dims = [*dict.fromkeys([*map(str, labels.dims), *ordered.dims])]
                    donor = self._operand(name).transposed(dims, True)  # It may be another's.
                    ordered = ordered.with_coordinates([str(key)], donor)
            return ordered

        return self._changed(transposed)

    def _with_index(self, dim: str, make_dim: Callable[..., Variable], expected: Any) -> Self:
        """The variables that `make_dim` gives a dimension `dim`, with its `expected` labels.

        The planner makes an index of a coordinate that is stored with at most one dimension, so
        that follows its source. Other labels are sent.
        """
        if dim in self.coords:
            with contextlib.suppress(RequestRefused):
                if dim in (made := self._each(make_dim)).indexes:
                    return made
        made = self._pinned((), [dim])._without_coordinates([dim])._each(make_dim)
        labels = expected.coords.variables
        return made._with_coordinates({dim: labels[dim]}) if dim in labels else made
