"""What a selection keeps. xarray itself turns the indexers into positions, on an array that has
only the coordinates (journal 135)."""

from __future__ import annotations

from collections.abc import Callable, Hashable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api.schema import with_room_for_nan
from gridshift.api.take import Take
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused


@dataclass(frozen=True)
class TakeArrays:
    """Points that lie along several dimensions afterwards, as in `sel(time=init + lead)`.

    It takes them as one list, and splits that.
    """

    positions: Mapping[str, xr.Variable]
    """For each dimension that the points are taken from, their positions."""

    def of(self, variable: Variable) -> Variable:
        """The taken elements of `variable`. Their coordinates must be assigned afterwards."""
        positions = {dim: at for dim, at in self.positions.items() if dim in variable.dims}
        each = (positions[dim].dims if dim in positions else [dim] for dim in variable.dims)
        dims = dict.fromkeys(str(new) for dims in each for new in dims)
        sizes = {str(new): size for at in positions.values() for new, size in at.sizes.items()}
        flat, zeros = " and ".join(sizes), xr.Variable(sizes, np.zeros([*sizes.values()], int))
        lists = {dim: (zeros + at).values.ravel() for dim, at in positions.items()}
        taken = Take(flat, lists).of(variable)
        return (taken.split(flat, sizes) if len(sizes) > 1 else taken).transposed([*dims])


@dataclass(frozen=True)
class Selected:
    """What xarray's selection does."""

    single: Mapping[str, int]
    """The position along each dimension of which one element is selected, and that goes."""
    takes: list[Take]
    by_arrays: TakeArrays | None
    coordinates: Mapping[Hashable, xr.Variable]
    """The coordinates that the indexers bring along, such as the names of stations."""


def position_name(dim: Hashable) -> str:
    return f"position along {dim}"


def numbered(template: Any) -> xr.Dataset:
    """The coordinates of `template`, with a variable of the positions along each dimension."""
    sizes = template.sizes.items()
    positions = {position_name(dim): (dim, np.arange(n)) for dim, n in sizes}
    return with_room_for_nan(xr.Dataset(positions, template.coords))


def selected_by(select: Callable[[xr.Dataset], xr.Dataset], template: xr.Dataset) -> Selected:
    """What `select` keeps of a `numbered` template."""
    try:
        selected = select(template)
    except (KeyError, IndexError, ValueError, TypeError, NotImplementedError) as error:
        reason = error.args[0] if error.args else error
        raise RequestRefused(f"cannot make this selection: {reason}") from error
    along: dict[str, dict[str, np.ndarray]] = {}
    single, arrays = {}, {}
    every = {str(dim): selected.variables[position_name(dim)] for dim in template.sizes}
    of_arrays = {
        new for positions in every.values() if positions.ndim > 1 for new in positions.dims
    }
    for dim, positions in every.items():
        if not positions.size:
            raise RequestRefused(f"this selects nothing of {dim}")
        if of_arrays.intersection(positions.dims) or (dim in of_arrays and positions.ndim):
            arrays[dim] = positions
        elif positions.ndim:
            along.setdefault(str(positions.dims[0]), {})[dim] = positions.values
        else:
            single[dim] = int(positions)
    takes = [
        Take(dim, lists)
        for dim, lists in along.items()
        if list(lists) != [dim] or not np.array_equal(lists[dim], np.arange(template.sizes[dim]))
    ]
    of_arrays = {new for positions in arrays.values() for new in positions.dims}
    coordinates = {
        name: labels
        for name, labels in selected.coords.variables.items()
        # An index that is made of another coordinate has no labels in the planner.
        if name not in template.coords
        or (name in along and name not in along[name])
        or of_arrays.intersection(labels.dims)
    }
    for name, labels in selected.coords.variables.items():
        # One label of a level of a stacked dimension becomes a scalar.
        if not labels.ndim and name in template.coords and {*template[name].dims} - {*single}:
            coordinates[name] = labels
    for name, labels in coordinates.items():
        if name in selected.dims and of_arrays.intersection(labels.dims) - {name}:
            raise RequestRefused(
                f"{name} would be a dimension, and a coordinate along others\n"
                "  Give the dimensions of the indexers other names."
            )
    return Selected(single, takes, TakeArrays(arrays) if arrays else None, coordinates)
