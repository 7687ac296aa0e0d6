"""Selections by lazy arrays, as in `isel(level=x.argmax("level"))` (journal 4600).

An indexer that chooses one element of each column stays lazy. Any other is computed at the call,
as xarray computes one of Dask, and the job checks that it has not changed.
"""

from __future__ import annotations

import functools
from collections.abc import Callable, Mapping
from typing import Any, Self

import numpy as np
import xarray as xr

from gridshift.api.dropping import Dropping
from gridshift.api.expressions import FUNCTIONS
from gridshift.api.reindex import with_attributes_of
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused


class LazyIndexers(Dropping):
    """The selections of Datasets and DataArrays, with lazy arrays among their arguments."""

    def sel(
        self,
        indexers: Mapping[str, Any] | None = None,
        method: str | None = None,
        tolerance: Any = None,
        drop: bool = False,
        **by_name: Any,
    ) -> Self:
        chosen = {**(indexers or {}), **by_name}
        if not method and (dim := self._column_of(chosen)):
            return self._one_of_each_column(dim, chosen[dim], is_label=dim in self.indexes)
        select = functools.partial(super().sel, method=method, tolerance=tolerance, drop=drop)
        return self._by_computed(select, chosen)

    def isel(
        self,
        indexers: Mapping[str, Any] | None = None,
        drop: bool = False,
        missing_dims: str = "raise",
        **by_name: Any,
    ) -> Self:
        chosen = {**(indexers or {}), **by_name}
        if dim := self._column_of(chosen):
            return self._one_of_each_column(dim, chosen[dim], is_label=False)
        select = functools.partial(super().isel, drop=drop, missing_dims=missing_dims)
        return self._by_computed(select, chosen)

    sel.__doc__, isel.__doc__ = Dropping.sel.__doc__, Dropping.isel.__doc__

    def sortby(self, variables: Any, ascending: bool = True) -> Self:
        """Sorts dimensions by their coordinates, or by other arrays that lie along them."""
        variables = variables(self) if callable(variables) else variables
        listed = variables if isinstance(variables, list) else [variables]
        whole: Any = self
        keys = [
            whole[key] if isinstance(key, str) and self._is_lazy(key) else key for key in listed
        ]
        sort = super().sortby
        return self._by_computed(
            lambda own: sort([*own.values()], ascending), dict(enumerate(keys))
        )

    def _is_lazy(self, name: str) -> bool:
        """Whether `name` is that of a variable or of a lazy coordinate."""
        if name in self.coords:
            return isinstance(self._coordinate(name), Dropping)
        return self._in_xarray is xr.Dataset and name in self._written

    def _by_computed(self, select: Callable[[Any], Self], indexers: Mapping[Any, Any]) -> Self:
        """`select(indexers)`, with xarray's objects in place of the lazy ones."""
        lazy = {key: own for key, own in indexers.items() if isinstance(own, Dropping)}
        if any(own._in_xarray is xr.Dataset for own in lazy.values()):
            raise RequestRefused("a Dataset cannot select\n  Give one of its variables.")
        computed = {key: own.compute() for key, own in lazy.items()}
        selected = select({**indexers, **computed})
        for key, own in lazy.items():
            if computed[key].dtype.kind in "biuf":  # No expression takes dates.
                selected = selected._unless_changed(own, computed[key].values)
        return selected

    def _column_of(self, indexers: Mapping[str, Any]) -> str | None:
        """The dimension of the only indexer, if that is lazy and lies along other dimensions."""
        match list(indexers.items()):
            case [(dim, Dropping() as at)] if dim in self.dims and at._in_xarray is xr.DataArray:
                like = at._template()
                along = [own for own in self._template().coords.values() if dim in own.dims]
                numbers = [like, *along, *self._templates_by_name().values()]
                is_column = set() < {*like.dims} <= {*self.dims} - {dim} and dim not in like.coords
                if is_column and all(own.dtype.name in FUNCTIONS for own in numbers):
                    return dim
        return None

    def _one_of_each_column(self, dim: str, at: Any, is_label: bool) -> Self:
        """The elements along `dim` that `at` names: all others are masked, and the rest reduced."""
        self._check_has_labels_of(at._template())
        size, coordinates = self.sizes[dim], self._template().coords
        at = at.drop_vars([*(at.coords.keys() & coordinates.keys() - {*at.dims})])
        if is_label:  # As in xarray, a label is rounded to the index's type.
            labels = xr.DataArray(coordinates[dim].values, dims=dim)
            is_chosen = (at.astype(labels.dtype) if labels.dtype.kind == "f" else at) == labels
        elif at.dtype.kind in "iu":
            positions = xr.DataArray(np.arange(size), dims=dim)
            is_chosen = (at == positions) | (at == positions - size)
        else:
            raise RequestRefused(f"the positions along {dim} must be integers, not {at.dtype}")
        is_found = (is_chosen.sum(dim) == 1).all()
        if not is_found.item():
            raise RequestRefused(
                f"not all values of the indexer name one {'label' if is_label else 'position'} of "
                f"{dim}\n  Replace the others with fillna or clip, and mask the result with where."
            )

        def chosen_of(array: Any) -> Any:
            dims = (new for own in array.dims for new in (at.dims if own == dim else [own]))
            largest = array.where(is_chosen).max(dim).transpose(*dict.fromkeys(dims))
            return largest.astype(array.dtype)

        whole: Any = self._pinned(
            [dim], [key for key in coordinates if dim in coordinates[key].dims]
        )
        templates = self._templates_by_name()

        def of_variable(name: str, variable: Variable) -> Variable:
            if dim not in variable.dims:
                return variable
            chosen = chosen_of(whole[name] if self._in_xarray is xr.Dataset else whole)._operand("")
            return with_attributes_of(chosen.without_attributes(), variable, templates[name].attrs)

        lazy_coordinates = {
            key: chosen_of(whole[key].reset_coords(drop=True)).assign_attrs(own.attrs)
            for key, own in coordinates.items()
            if dim in own.dims
        }
        selected: Self = whole._changed(of_variable).assign_coords(lazy_coordinates)
        return selected._unless_changed(is_found, np.array(True))
