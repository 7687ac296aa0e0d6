"""xarray's methods that change dimensions, coordinates and attributes, and no value."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any, Self

import xarray as xr

from gridshift.api import carried, cell_bounds
from gridshift.api.bookkeeping import Bookkeeping, of_xarray
from gridshift.api.label_notes import RECOMPUTED
from gridshift.errors import RequestRefused


class Relabelling(Bookkeeping):
    """The methods that Datasets and DataArrays share."""

    transpose = of_xarray("transpose", "Puts the dimensions in this order, or else reverses them.")
    squeeze = of_xarray("squeeze", "The same elements without dimensions of length 1.")
    expand_dims = of_xarray("expand_dims", "Repeats the elements along new dimensions.")
    swap_dims = of_xarray("swap_dims", "Names dimensions after coordinates along them.")
    set_index = of_xarray("set_index", "Labels a dimension by one coordinate, or by several.")
    reset_index = of_xarray("reset_index", "Makes plain coordinates of a MultiIndex's levels.")
    reorder_levels = of_xarray("reorder_levels", "Puts the levels of a MultiIndex in this order.")
    drop_attrs = of_xarray("drop_attrs", "The same values without attributes.")

    def assign_coords(self, coords: Mapping[str, Any] | None = None, **by_name: Any) -> Self:
        """Adds or replaces coordinates, as in `assign_coords(lon=(x.lon + 180) % 360 - 180)`."""
        given = {
            name: labels(self) if callable(labels) else labels
            for name, labels in {**(coords or {}), **by_name}.items()
        }
        if lazy := {name: own for name, own in given.items() if self._is_lazy_label(name, own)}:
            self = self._with_lazy_coordinates(lazy)
            if not (given := {name: own for name, own in given.items() if name not in lazy}):
                return self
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

    def _is_lazy_label(self, name: str, labels: Any) -> bool:
        return isinstance(labels, Relabelling) and name not in self.dims

    def _with_lazy_coordinates(self, given: Mapping[str, Any]) -> Self:
        """The same variables with coordinates that are computed only if they are needed."""
        holders = {}
        for name, labels in given.items():
            if name in getattr(self._template(), "data_vars", ()):
                raise RequestRefused(f"{name} is a variable\n  Drop or rename it first.")
            if not isinstance(like := labels._template(), xr.DataArray):
                raise RequestRefused(f"the coordinate {name} must be one array")
            self._check_has_labels_of(like)
            holders[name] = carried.of_lazy(labels._pinned(labels.dims, ())._operand(""), like)
        dims = {dim for holder in holders.values() for dim in holder.dims}
        return self._pinned(dims, ())._with_holders(holders)

    def _check_has_labels_of(self, other: Any) -> None:
        """Refuses the array `other`, unless this one has its dimensions, with the same labels."""
        for dim, size in other.sizes.items():
            if size != self.sizes.get(dim) or (
                dim in other.indexes
                and not other.indexes[dim].equals(self._coordinate(dim).to_index())
            ):
                raise RequestRefused(
                    f"{other.name!r} does not have the array's labels along {dim!r}"
                )
